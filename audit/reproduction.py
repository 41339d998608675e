"""Runs the reproduction of an open bug, from system-tests/known-bugs, on a local cluster of its own."""

import fcntl
import hashlib
import os
import signal
import subprocess
import sys
import tempfile
import traceback
import uuid
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from adapter import Adapter
from cluster import Cluster, Layout
from directed import COMMAND_TIMEOUT_SECONDS, Deployment
from model import Json
from product import AUDIT_DIRECTORY, Product

IS_CONTROL = os.environ.get("CONTROL") == "1"
CURRENT_PRODUCT = Product(AUDIT_DIRECTORY.parent)


def build_release(commit: str) -> Product:
    """Builds commit in a cached temporary directory. SEALFLOW_RELEASE_DIRECTORY may name a checkout of it."""
    directory = Path(os.environ.get("SEALFLOW_RELEASE_DIRECTORY", f"{tempfile.gettempdir()}/sealflow-release-{commit}"))
    release = Product(directory)
    with open(f"{tempfile.gettempdir()}/sealflow-release-{commit}.lock", "w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        if not release.launcher.exists():
            directory.mkdir(exist_ok=True)
            archive = subprocess.check_output(["git", "archive", commit], cwd=AUDIT_DIRECTORY.parent)
            subprocess.run(["tar", "-x", "-C", directory], input=archive, check=True)
        release.run_command("--version")
    return release


def deploy_pipeline(deployment: Deployment, text: str, *options: str) -> None:
    """Writes text to pipeline.yaml in the deployment's directory, and deploys it."""
    (deployment.directory / "pipeline.yaml").write_text(text)
    deployment.run_command("deploy", "pipeline.yaml", *options).check_returncode()


def call_client(client: Adapter, operation: str, **fields: Any) -> Json:
    """Waits for the result of an operation of ClientAdapter, and raises if it is an error."""
    result = client.start_call({"operation": operation, **fields}).result(COMMAND_TIMEOUT_SECONDS)
    if "error" in result:
        raise RuntimeError(f"{operation} failed: {result}")
    return result


def erase_machine_memory(directory: Path) -> None:
    """Deletes the file that a node keeps in the tmpfs for directory, as a reboot does."""
    digest = hashlib.md5(str(directory).encode(), usedforsecurity=False).digest()
    Path(f"/dev/shm/sealflow-{uuid.UUID(bytes=digest, version=3)}").unlink(missing_ok=True)


def run_reproduction(check: Callable[[Deployment], bool], layout: Layout, release_commit: str | None = None) -> None:
    """Exits with 0 if check returns True, with 1 if it returns False, and with 2 if it raises.

    The nodes start with the release at release_commit, by default with the current code.
    """
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        product = build_release(release_commit) if release_commit else CURRENT_PRODUCT
        with tempfile.TemporaryDirectory() as directory, ExitStack() as resources:
            cluster = Cluster(product, Path(directory, "cluster"), layout)
            resources.callback(cluster.kill_nodes, cluster.nodes)
            cluster.start_nodes(cluster.nodes)
            cluster.wait_until_recovered()
            is_passed = check(Deployment(product, cluster, Path(directory), 0, resources))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print("PASS" if is_passed else "FAIL")
    sys.exit(0 if is_passed else 1)
