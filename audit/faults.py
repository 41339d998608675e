"""The seeded schedule of node faults for the audit's own cluster."""

import random
import shutil
import signal
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

from check_seals import OUTAGE_SINKS
from cluster import Cluster, Node, wait_until
from model import START_TIME_MS
from recording import Recording

# Each round applies one of these to one node of every role at the same time.
NODE_FAULTS: dict[str, list[str | None]] = {
    "controller": ["kill", "pause", "wipe", "roll_back", "kill"],
    "ingest": ["kill", "pause", "wipe", "roll_back", "corrupt"],
    "worker": ["kill", "pause", "wipe", "roll_back", "corrupt"],
    "sequencer": ["kill", "pause", "wipe", "kill", "pause"],
    "gateway": ["kill", "pause", None, None, None],
}
OUTAGE_TIMEOUT_SECONDS = 60
STORAGE_ROLES = ("controller", "ingest", "worker")
HEALTHY_SECONDS = 1.5
ZONE_OUTAGE_SECONDS = 12
REPEATED_KILL_COUNT = 16


class FaultSchedule:
    def __init__(self, cluster: Cluster, recording: Recording, seed: int, snapshot_directory: Path) -> None:
        self._cluster = cluster
        self._recording = recording
        self._random = random.Random(f"{seed}/nodes")
        self._snapshot_directory = snapshot_directory
        self._rollback_nodes = {role: self._random.choice(cluster.get_nodes(role)) for role in NODE_FAULTS}

    def inject_faults(self) -> None:
        """Runs each round once, in a seeded order, and waits for the cluster's recovery after each."""
        rounds = self._create_rounds()
        self._random.shuffle(rounds)
        time.sleep(HEALTHY_SECONDS)
        for run_round in rounds:
            if self._random.random() < 0.3 or not self._snapshot_directory.exists():
                self._save_snapshots()
            time.sleep(HEALTHY_SECONDS)
            self._recording.wait_for_switch(self._random.random())
            run_round()
            # Each further replacement would make the workers restore state again.
            with self._recording.replacement_lock:
                self._cluster.wait_until_recovered()
        shutil.rmtree(self._snapshot_directory)

    def _create_rounds(self) -> list[Callable[[], None]]:
        kinds = {role: self._random.sample(faults, len(faults)) for role, faults in NODE_FAULTS.items()}
        rounds: list[Callable[[], None]] = [
            partial(self._fail_nodes, dict(zip(kinds, round_kinds, strict=True)))
            for round_kinds in zip(*kinds.values(), strict=True)
        ]
        rounds += [partial(self._stop_role, role) for role in OUTAGE_SINKS]
        rounds += [
            self._kill_everything,
            self._pause_majorities,
            self._stop_zone,
            self._kill_repeatedly,
            self._drain_nodes,
            self._restart_zones,
        ]
        return rounds

    def _fail_nodes(self, kinds: dict[str, str | None]) -> None:
        paused: list[Node] = []
        killed: list[Node] = []
        for role, kind in self._random.sample(list(kinds.items()), len(kinds)):
            node = (
                self._rollback_nodes[role]
                if kind == "roll_back"
                else self._random.choice(self._cluster.get_nodes(role))
            )
            if kind is None:
                continue
            self._record_fault(kind, node.name)
            if kind == "pause":
                self._cluster.signal_nodes([node], signal.SIGSTOP)
                paused.append(node)
            else:
                self._cluster.kill_nodes([node])
                self._damage_data(node, kind)
                killed.append(node)
            time.sleep(self._random.uniform(0, 0.4))
        time.sleep(self._random.uniform(0, 2))
        self._cluster.start_nodes(killed)
        time.sleep(self._random.uniform(0, 3))
        self._cluster.signal_nodes(paused, signal.SIGCONT)

    def _damage_data(self, node: Node, kind: str) -> None:
        directory = self._cluster.get_data_directory(node)
        if kind in ("wipe", "roll_back"):
            shutil.rmtree(directory)
        if kind == "roll_back":
            shutil.copytree(self._snapshot_directory / node.name, directory)
        if kind == "corrupt":
            for path in sorted([*directory.glob("journal/*"), *directory.glob("shards/**/*")]):
                if path.is_file() and self._random.random() < 0.6:
                    self._flip_bit(path)

    def _flip_bit(self, path: Path) -> None:
        content = bytearray(path.read_bytes())
        if used_length := len(content.rstrip(b"\0")):
            content[self._random.randrange(used_length)] ^= 1 << self._random.randrange(8)
            path.write_bytes(content)

    def _save_snapshots(self) -> None:
        shutil.rmtree(self._snapshot_directory, ignore_errors=True)
        for role, node in self._rollback_nodes.items():
            if "roll_back" in NODE_FAULTS[role]:
                self._cluster.signal_nodes([node], signal.SIGSTOP)
                time.sleep(0.1)
                shutil.copytree(self._cluster.get_data_directory(node), self._snapshot_directory / node.name)
                self._cluster.signal_nodes([node], signal.SIGCONT)

    def _stop_role(self, role: str) -> None:
        """Kills all nodes of role until output that must not depend on it has covered a later time."""
        nodes = self._cluster.get_nodes(role)
        with self._recording.replacement_lock, self._recording.client_fault_lock:
            self._wait_for_output(OUTAGE_SINKS[role])
            self._cluster.kill_nodes(nodes)
            self._record_fault("outage", role)
            self._wait_for_output(OUTAGE_SINKS[role])
            self._record_fault("outage_end", role)
        self._cluster.start_nodes(nodes)

    def _wait_for_output(self, sink: str) -> bool:
        """Returns whether sink has delivered a window that starts after this call."""
        reader = self._recording.readers[sink]
        event_time = START_TIME_MS + 1000 * self._recording.history.get_time()
        return wait_until(
            lambda: reader.last_row is not None and reader.last_row[1] > event_time, OUTAGE_TIMEOUT_SECONDS
        )

    def _kill_everything(self) -> None:
        self._record_fault("kill", "all nodes")
        self._cluster.kill_nodes(self._cluster.nodes)
        for role in STORAGE_ROLES:
            if kind := self._random.choice(("wipe", "roll_back", None)):
                self._record_fault(kind, self._rollback_nodes[role].name)
                self._damage_data(self._rollback_nodes[role], kind)
        for node in self._random.sample(self._cluster.nodes, len(self._cluster.nodes)):
            self._cluster.start_nodes([node])
            time.sleep(self._random.uniform(0, 0.3))

    def _stop_zone(self) -> None:
        """Lasts long enough for segments and shard replicas to move."""
        zone = self._random.choice(self._cluster.nodes).zone
        nodes = [node for node in self._cluster.nodes if node.zone == zone and self._random.random() < 0.7]
        kind = self._random.choice(("kill", "pause"))
        self._record_fault(kind, f"{', '.join(node.name for node in nodes)} for {ZONE_OUTAGE_SECONDS} s")
        if kind == "kill":
            self._cluster.kill_nodes(nodes)
            time.sleep(ZONE_OUTAGE_SECONDS)
            self._cluster.start_nodes(nodes)
        else:
            self._cluster.signal_nodes(nodes, signal.SIGSTOP)
            time.sleep(ZONE_OUTAGE_SECONDS)
            self._cluster.signal_nodes(nodes, signal.SIGCONT)

    def _restart_zones(self) -> None:
        """A rolling restart, in which all nodes of a zone hand their work over at once."""
        for zone in sorted({node.zone for node in self._cluster.nodes}):
            nodes = [node for node in self._cluster.nodes if node.zone == zone]
            self._record_fault("stop", ", ".join(node.name for node in nodes))
            self._cluster.stop_nodes(nodes)
            self._cluster.start_nodes(nodes)
            with self._recording.replacement_lock:
                self._cluster.wait_until_recovered()

    def _kill_repeatedly(self) -> None:
        """Kills nodes while others, or they themselves, still recover."""
        for node in self._random.choices(self._cluster.nodes, k=REPEATED_KILL_COUNT):
            self._restart_node(node)
            time.sleep(self._random.uniform(0, 1))

    def _drain_nodes(self) -> None:
        """Drains an ingest node and a worker of the zone that has two, and kills one while its replicas move."""
        nodes = [self._cluster.get_nodes(role)[self._random.choice((0, 3))] for role in ("ingest", "worker")]
        for node in nodes:
            self._record_fault("drain", node.name)
            self._cluster.drain_node(node)
        time.sleep(self._random.uniform(0, 2))
        self._restart_node(self._random.choice(nodes))
        for node in nodes:
            self._cluster.drain_node(node, "--cancel")

    def _restart_node(self, node: Node) -> None:
        self._record_fault("kill", node.name)
        self._cluster.restart_nodes([node])

    def _pause_majorities(self) -> None:
        for role in self._random.sample(STORAGE_ROLES, 2):
            nodes = self._random.sample(self._cluster.get_nodes(role), 2)
            self._record_fault("pause", " and ".join(node.name for node in nodes))
            self._cluster.signal_nodes(nodes, signal.SIGSTOP)
            time.sleep(self._random.uniform(1, 4))
            self._cluster.signal_nodes(nodes, signal.SIGCONT)

    def _record_fault(self, kind: str, target: str) -> None:
        print(f"{time.strftime('%T')} {self._recording.history.get_time():6.1f} s  {kind} {target}", flush=True)
        self._recording.history.append_record("fault", kind=kind, target=target)
