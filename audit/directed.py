"""Runs directed checks, each suite on a local cluster of its own."""

import argparse
import json
import random
import secrets
import signal
import subprocess
import sys
import tempfile
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import ExitStack
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path

from adapter import Adapter
from check_outputs import compare_rows
from checker import print_verdict
from cluster import Cluster, Layout
from gateway import Gateway
from model import Json, Row
from product import AUDIT_DIRECTORY, Product

COMMAND_TIMEOUT_SECONDS = 180


class Clients:
    """The clients and commands of a running cluster. Closing `resources` ends every process."""

    def __init__(self, product: Product, cluster_file: Path, directory: Path, seed: int, resources: ExitStack) -> None:
        self.product = product
        self.cluster_file = cluster_file
        self.directory = directory
        self.random = random.Random(seed)
        self.resources = resources

    @cached_property
    def client(self) -> Adapter:
        return self.start_adapter("ClientAdapter", str(self.cluster_file))

    def start_adapter(self, class_name: str, argument: str) -> Adapter:
        command = self.product.compile_adapter(self.directory / "classes", class_name)
        adapter = Adapter([*command, argument], self.directory / f"{class_name}.log")
        self.resources.callback(adapter.stop_process)
        return adapter

    def create_command(self, *arguments: str | Path) -> list[str | Path]:
        return [self.product.launcher, *arguments, "--cluster", self.cluster_file]

    def run_command(self, *arguments: str | Path) -> "subprocess.CompletedProcess[str]":
        command = self.create_command(*arguments)
        return subprocess.run(
            command, capture_output=True, text=True, timeout=COMMAND_TIMEOUT_SECONDS, cwd=self.directory
        )

    def start_process(self, name: str, command: list[str | Path]) -> "subprocess.Popen[bytes]":
        with (self.directory / f"{name}.log").open("a") as log:
            process = self.resources.enter_context(subprocess.Popen(command, stdout=log, stderr=log))
        self.resources.callback(process.kill)
        return process

    def consume_sink(self, sink: str) -> list[Json]:
        result = self.run_command("consume", sink)
        result.check_returncode()
        return [json.loads(line) for line in result.stdout.splitlines()]


class Deployment(Clients):
    """The clients of a cluster whose nodes are child processes of the audit."""

    def __init__(self, product: Product, cluster: Cluster, directory: Path, seed: int, resources: ExitStack) -> None:
        super().__init__(product, cluster.file, directory, seed, resources)
        self.cluster = cluster

    def connect_gateway(self, credential: str = "admin.pem") -> Gateway:
        url = self.cluster.get_url(self.cluster.get_nodes("gateway")[0])
        return Gateway(url, self.cluster.file.parent / "credentials", credential)


@dataclass(frozen=True)
class Suite:
    """Each check yields a description of every violation."""

    name: str
    pipeline_file: str
    layout: Layout
    checks: Sequence[Callable[[Deployment], Iterator[str]]]


def describe_differences(name: str, actual: Iterable[Row], expected: Iterable[Row]) -> Iterator[str]:
    return (violation.message for violation in compare_rows(name, name, actual, expected))


def run_suite(suite: Suite, product: Product, directory: Path, seed: int) -> bool:
    cluster = Cluster(product, directory / "cluster", suite.layout)
    is_passed = True
    with ExitStack() as resources:
        resources.callback(cluster.kill_nodes, cluster.nodes)
        cluster.start_nodes(cluster.nodes)
        cluster.wait_until_recovered()
        options = ("--cluster", cluster.file, "--jar", product.compile_components(directory), "--no-verify")
        product.run_command("deploy", AUDIT_DIRECTORY / suite.pipeline_file, *options)
        deployment = Deployment(product, cluster, directory, seed, resources)
        for check in suite.checks:
            messages: list[str] = []
            try:
                messages += check(deployment)
            except (TimeoutError, ChildProcessError, RuntimeError) as error:
                messages.append(repr(error))
            print_verdict(check.__name__, messages)
            is_passed &= not messages
    if is_passed:
        cluster.delete_data()
    return is_passed


def run_suites(description: str | None, suites: list[Suite]) -> None:
    """Runs the suites that the command line selects, and exits."""
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--suite", action="append", choices=[suite.name for suite in suites], help="default: all")
    parser.add_argument("--seed", type=int, default=secrets.randbelow(10**9), help="default: random")
    parser.add_argument("--output", type=Path, help="for the cluster's data and logs; default: a temporary directory")
    parser.add_argument("--home", type=Path, default=AUDIT_DIRECTORY.parent, help="the parent of bin/sealflow")
    options = parser.parse_args()
    print(f"Seed {options.seed}", flush=True)
    with tempfile.TemporaryDirectory() as temporary_directory:
        output_directory = (options.output or Path(temporary_directory)).resolve()
        results = [
            run_suite(suite, Product(options.home), output_directory / suite.name, options.seed)
            for suite in suites
            if not options.suite or suite.name in options.suite
        ]
    sys.exit(0 if all(results) else 1)
