#!/usr/bin/env python3
"""Checks that data of an unknown format version, node or cluster is refused and left unchanged."""

import hashlib
import re
import shutil
from collections.abc import Callable, Iterator
from pathlib import Path

from bulk import PROGRESS_TIMEOUT_SECONDS, BulkProducer, check_balances
from cluster import MINIMAL_NODE_COUNTS, Cluster, Layout, Node, wait_until
from directed import Deployment, Suite, run_suites

EVENT_COUNT = 12_000
UNKNOWN_VERSION = 99
JOURNAL_HEADER_POSITIONS = (0, 4096)
JOURNAL_CHECKED_BYTES = 24
# These name the running process and hold no data.
PROCESS_FILES = ("lock", "ready")


def compute_crc32c(content: bytes | bytearray) -> bytes:
    checksum = 0xFFFFFFFF
    for byte in content:
        checksum ^= byte
        for _ in range(8):
            checksum = (checksum >> 1) ^ (0x82F63B78 * (checksum & 1))
    return (checksum ^ 0xFFFFFFFF).to_bytes(4)


def set_directory_version(directory: Path) -> None:
    identity = directory / "identity"
    identity.write_text(re.sub(r"format=\d+", f"format={UNKNOWN_VERSION}", identity.read_text()))


def set_journal_version(directory: Path) -> None:
    """Changes only the last file, so that the node may have read the others before it finds the version."""
    path = max(path for path in directory.glob("journal/*") if path.read_bytes().startswith(b"SFJL"))
    content = bytearray(path.read_bytes())
    for start in JOURNAL_HEADER_POSITIONS:
        end = start + JOURNAL_CHECKED_BYTES
        content[start + 4 : start + 8] = UNKNOWN_VERSION.to_bytes(4)
        content[end : end + 4] = compute_crc32c(content[start:end])
    path.write_bytes(content)


def set_manifest_version(directory: Path) -> None:
    for path in directory.glob("shards/*/manifest"):
        content = UNKNOWN_VERSION.to_bytes(4) + path.read_bytes()[8:]
        path.write_bytes(compute_crc32c(content) + content)


def create_replacement(source_directory: Path) -> Callable[[Path], None]:
    def replace_directory(directory: Path) -> None:
        shutil.rmtree(directory)
        shutil.copytree(source_directory, directory)

    return replace_directory


def hash_files(directory: Path) -> dict[Path, bytes]:
    paths = (path for path in directory.rglob("*") if path.is_file() and path.name not in PROCESS_FILES)
    return {path: hashlib.sha256(path.read_bytes()).digest() for path in paths}


def check_refusal(
    cluster: Cluster, node: Node, modify_data: Callable[[Path], None], message: str, subdirectory: str = ""
) -> Iterator[str]:
    """Starts node on modified data, and restores the original. Only a node with a bad checkpoint keeps running."""
    directory = cluster.get_data_directory(node)
    backup_directory = shutil.copytree(directory, directory.with_suffix(".backup"))
    modify_data(directory)
    hashes = hash_files(directory / subdirectory)
    log_file = cluster.get_log_file(node)
    log_file.write_text("")
    cluster.start_nodes([node])

    def is_refused() -> bool:
        if subdirectory:
            return message in log_file.read_text() and cluster.sum_metric([node], "sealflow_shard_stopped") > 0
        return bool(node.get_exit_status()) and message in log_file.read_text()

    if not wait_until(is_refused, PROGRESS_TIMEOUT_SECONDS):
        yield f"{node.name} did not refuse its data with '{message}': {log_file.read_text()[-500:]}"
    cluster.kill_nodes([node])
    if changes := hashes.items() ^ hash_files(directory / subdirectory).items():
        yield f"{node.name} refused its data with '{message}', but changed {sorted({path for path, _ in changes})}"
    shutil.rmtree(directory)
    backup_directory.rename(directory)


def check_formats(deployment: Deployment) -> Iterator[str]:
    cluster = deployment.cluster
    producer = BulkProducer(deployment, "sorted")
    producer.send_until(EVENT_COUNT)
    other_cluster = Cluster(deployment.product, deployment.directory / "other", Layout(MINIMAL_NODE_COUNTS))
    try:
        other_cluster.start_nodes(other_cluster.nodes)
        other_cluster.wait_until_recovered()
    finally:
        other_cluster.kill_nodes(other_cluster.nodes)
    version_message, owner_message = f"version {UNKNOWN_VERSION}", "another cluster or node"
    for role in MINIMAL_NODE_COUNTS:
        node, peer = deployment.random.sample(cluster.get_nodes(role), 2)
        directory = cluster.get_data_directory(node)
        if role == "worker":
            wait_until(lambda: any(directory.glob("shards/*/manifest")), PROGRESS_TIMEOUT_SECONDS)  # noqa: B023
        cluster.kill_nodes([node])
        yield from check_refusal(cluster, node, set_directory_version, "unknown format")
        yield from check_refusal(
            cluster, node, create_replacement(other_cluster.get_data_directory(node)), owner_message
        )
        if role == "ingest":
            yield from check_refusal(cluster, node, set_journal_version, version_message)
            yield from check_refusal(cluster, node, create_replacement(cluster.get_data_directory(peer)), owner_message)
        if role == "worker":
            yield from check_refusal(cluster, node, set_manifest_version, version_message, "shards")
        cluster.start_nodes([node])
        cluster.wait_until_recovered()
    BulkProducer(deployment, "sorted").seal_all()
    yield from check_balances(deployment, EVENT_COUNT)


if __name__ == "__main__":
    run_suites(__doc__, [Suite("formats", "storage.yaml", Layout(MINIMAL_NODE_COUNTS), [check_formats])])
