"""A cluster on loopback whose nodes are child processes of the audit."""

import json
import os
import re
import shutil
import signal
import ssl
import subprocess
import time
import urllib.request
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path

from ports import reserve_port_pairs
from product import Product

RECOVERY_TIMEOUT_SECONDS = 120
RECOVERY_METRICS = re.compile(
    r"^(sealflow_node_repairing|sealflow_shard_restoring|sealflow_shard_stopped)\S* [1-9]"
    r"|^(sealflow_controller_voter|sealflow_node_ready|sealflow_leader_reachable)\S* 0",
    re.MULTILINE,
)


def wait_until(condition: Callable[[], bool], timeout_seconds: float, interval_seconds: float = 0.2) -> bool:
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(interval_seconds)
    return True


@dataclass
class Node:
    name: str
    role: str
    zone: str
    port: int
    process: "subprocess.Popen[bytes] | None" = None

    def get_exit_status(self) -> int | None:
        return self.process.poll() if self.process else None


@dataclass(frozen=True)
class Layout:
    """A key of node_counts is a role, or several roles of one node that are joined by hyphens."""

    node_counts: dict[str, int]
    settings: dict[str, str] = field(default_factory=dict)
    worker_heap: str = "1g"
    has_archive: bool = False


DEFAULT_LAYOUT = Layout({"controller": 3, "ingest": 4, "worker": 4, "sequencer": 2, "gateway": 1})
# Without spare nodes, each ingest node holds every log and each worker every shard.
MINIMAL_NODE_COUNTS = {"controller": 3, "ingest": 3, "worker": 3}
COMBINED_NODE_COUNTS = {"controller-ingest-worker": 3}


class Cluster:
    def __init__(self, product: Product, directory: Path, layout: Layout = DEFAULT_LAYOUT) -> None:
        self._layout = layout
        self._product = product
        self._directory = directory
        self.file = directory / "cluster.yaml"
        self.nodes: list[Node] = []
        ports = reserve_port_pairs(sum(layout.node_counts.values()))
        for role, count in layout.node_counts.items():
            for index in range(count):
                self.nodes.append(Node(f"{role}-{index + 1}", role, f"zone-{index % 3 + 1}", ports.pop(0)))
        entries = [
            {"id": index + 1, "name": node.name, "zone": node.zone, "port": node.port, "roles": node.role.split("-")}
            for index, node in enumerate(self.nodes)
        ]
        (directory / "logs").mkdir(parents=True)
        self.archive_directory = directory / "archive"
        settings = layout.settings | ({"archive": self.archive_directory.as_uri()} if layout.has_archive else {})
        self.file.write_text(json.dumps({"settings": settings, "nodes": entries}, indent=1))
        product.run_command("credentials", "--cluster", self.file)
        self._tls_context = ssl.create_default_context(cafile=directory / "credentials" / "ca.pem")
        self._tls_context.load_cert_chain(directory / "credentials" / "admin.pem")

    def get_nodes(self, role: str) -> list[Node]:
        return [node for node in self.nodes if role in node.role.split("-")]

    def get_url(self, node: Node) -> str:
        return f"https://127.0.0.1:{node.port + 1}"

    def get_data_directory(self, node: Node) -> Path:
        return self._directory / "data" / node.name

    def get_log_file(self, node: Node) -> Path:
        return self._directory / "logs" / f"{node.name}.log"

    def start_nodes(self, nodes: list[Node], *options: str) -> None:
        for node in nodes:
            heap = self._layout.worker_heap if node in self.get_nodes("worker") else "1g"
            environment = {**os.environ, "SEALFLOW_JAVA_OPTIONS": f"-Xmx{heap} -XX:ActiveProcessorCount=2"}
            with self.get_log_file(node).open("a") as log:
                command = [str(self._product.launcher), "node", node.name, "--cluster", str(self.file), *options]
                node.process = subprocess.Popen(command, stdout=log, stderr=log, env=environment)

    def signal_nodes(self, nodes: list[Node], signal_number: int) -> None:
        for node in nodes:
            if node.process:
                node.process.send_signal(signal_number)

    def kill_nodes(self, nodes: list[Node]) -> None:
        self.signal_nodes(nodes, signal.SIGKILL)
        for node in nodes:
            if node.process:
                node.process.wait()
            node.process = None

    def stop_nodes(self, nodes: list[Node]) -> None:
        self.signal_nodes(nodes, signal.SIGTERM)
        if not wait_until(lambda: all(node.get_exit_status() is not None for node in nodes), RECOVERY_TIMEOUT_SECONDS):
            raise TimeoutError(f"nodes did not exit within {RECOVERY_TIMEOUT_SECONDS} s of SIGTERM")
        self.kill_nodes(nodes)

    def set_product(self, product: Product) -> None:
        """Applies to nodes that start afterwards."""
        self._product = product

    def restart_nodes(self, nodes: list[Node]) -> None:
        self.kill_nodes(nodes)
        self.start_nodes(nodes)

    def restart_all_nodes(self) -> None:
        self.restart_nodes(self.nodes)
        self.wait_until_recovered()

    def drain_node(self, node: Node, *options: str) -> None:
        self._product.run_command("cluster", "drain", node.name, "--cluster", self.file, *options)

    def accept_released_cursors(self) -> None:
        self._product.run_command("cluster", "accept-cursors", "--cluster", self.file)

    def delete_data(self) -> None:
        shutil.rmtree(self._directory / "data")

    def read_metrics(self, node: Node) -> str:
        opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=self._tls_context)
        )
        with opener.open(self.get_url(node) + "/metrics", timeout=10) as response:
            return str(response.read().decode())

    def sum_metric(self, nodes: list[Node], name: str) -> float:
        pattern = re.compile(rf"^{name}(?:{{.*}})? (\S+)$", re.MULTILINE)
        return sum(float(value) for node in nodes for value in pattern.findall(self.read_metrics(node)))

    def wait_until_recovered(self) -> None:
        """Waits until every node has joined and repaired its data, so that the next fault is within the model."""
        if not wait_until(lambda: not any(map(self._describe_recovery, self.nodes)), RECOVERY_TIMEOUT_SECONDS):
            states = {node.name: state for node in self.nodes if (state := self._describe_recovery(node))}
            raise TimeoutError(f"nodes did not recover within {RECOVERY_TIMEOUT_SECONDS} s: {states}")

    def _describe_recovery(self, node: Node) -> str | None:
        """Returns what node still waits for, or None."""
        if node.process and node.process.poll() is not None:
            raise ChildProcessError(f"{node.name} exited with status {node.process.returncode}")
        try:
            match = RECOVERY_METRICS.search(self.read_metrics(node))
        except OSError as error:
            return str(error)
        return match.group() if match else None
