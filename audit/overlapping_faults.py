"""Faults that begin while another node of the same role is down. At most one disk of a role is damaged at a time."""

import signal
import time
from collections.abc import Callable, Sequence
from functools import partial

from cluster import Node
from faults import OUTAGE_TIMEOUT_SECONDS, STORAGE_ROLES, FaultSchedule

# Its output needs the ingest nodes, the workers and the controllers.
PROGRESS_SINK = "totals"
CONTROLLER_REMOVAL_SECONDS = 3


class OverlappingFaultSchedule(FaultSchedule):
    def _create_rounds(self) -> list[Callable[[], None]]:
        return [
            partial(self._restart_with_absent_peers, ["ingest"]),
            partial(self._restart_with_absent_peers, ["controller"]),
            partial(self._restart_with_absent_peers, STORAGE_ROLES),
            partial(self._damage_with_absent_peers, "kill"),
            partial(self._damage_with_absent_peers, "pause"),
            self._kill_everything_with_absent_peers,
        ]

    def _choose_peers(self, roles: Sequence[str]) -> list[Node]:
        """Returns a node of each role that has no spare in its zone and is not the role's rollback node."""
        return [
            self._random.choice(
                [node for node in self._cluster.get_nodes(role)[1:3] if node is not self._rollback_nodes[role]]
            )
            for role in roles
        ]

    def _restart_with_absent_peers(self, roles: Sequence[str]) -> None:
        """Requires output while one node of each role stays down, before and after the restart of a second one."""
        absent = self._choose_peers(roles)
        self._fail_group("kill", absent)
        time.sleep(CONTROLLER_REMOVAL_SECONDS)
        self._require_output(absent)
        restarted = [self._rollback_nodes[role] for role in roles]
        self._fail_group("kill", restarted)
        if "controller" in roles:
            self._damage_node(self._rollback_nodes["controller"], ("wipe", "roll_back"))
        self._cluster.start_nodes(restarted)
        self._require_output(absent)
        self._cluster.start_nodes(absent)

    def _damage_with_absent_peers(self, kind: str) -> None:
        """The absent nodes may hold the only copy of an entry, so only safety is required until they return."""
        absent = self._choose_peers(STORAGE_ROLES)
        self._fail_group(kind, absent)
        time.sleep(self._random.uniform(0, 4))
        damaged = [self._rollback_nodes[role] for role in STORAGE_ROLES]
        self._fail_group("kill", damaged)
        for node in damaged:
            self._damage_node(node, ("wipe", "roll_back"))
        self._cluster.start_nodes(damaged)
        time.sleep(self._random.uniform(3, 8))
        if kind == "kill":
            self._cluster.start_nodes(absent)
        else:
            self._cluster.signal_nodes(absent, signal.SIGCONT)

    def _kill_everything_with_absent_peers(self) -> None:
        """The nodes that were killed first return with data that lacks the last commits."""
        self._fail_group("kill", self._choose_peers(STORAGE_ROLES))
        time.sleep(self._random.uniform(3, 6))
        self._kill_everything()

    def _fail_group(self, kind: str, nodes: list[Node]) -> None:
        self._record_fault(kind, ", ".join(node.name for node in nodes))
        if kind == "kill":
            self._cluster.kill_nodes(nodes)
        else:
            self._cluster.signal_nodes(nodes, signal.SIGSTOP)

    def _damage_node(self, node: Node, kinds: Sequence[str]) -> None:
        kind = self._random.choice(kinds)
        self._record_fault(kind, node.name)
        self._damage_data(node, kind)

    def _require_output(self, absent: list[Node]) -> None:
        with self._recording.replacement_lock, self._recording.client_fault_lock:
            if not self._wait_for_output(PROGRESS_SINK):
                names = ", ".join(node.name for node in absent)
                message = f"{PROGRESS_SINK} delivered no new window within {OUTAGE_TIMEOUT_SECONDS} s without {names}"
                print(f"{time.strftime('%T')} {message}", flush=True)
                self._recording.history.append_record("failure", message=message)
