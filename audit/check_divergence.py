#!/usr/bin/env python3
"""Checks that replicas which disagree raise an alarm and deliver nothing, also after their restart."""

import re
from collections.abc import Iterator

from bulk import PROGRESS_TIMEOUT_SECONDS, BulkConsumer
from cluster import MINIMAL_NODE_COUNTS, Layout, wait_until
from directed import Deployment, Suite, run_suites

COMPONENTS = ("unordered", "sealed", "ordered")
READ_SECONDS = 3


def check_divergence(deployment: Deployment) -> Iterator[str]:
    cluster = deployment.cluster
    workers = cluster.get_nodes("worker")
    file = deployment.directory / "events.csv"
    file.write_text("id,time\n1,0\n2,0\n")
    deployment.run_command("produce", "events", file, "--producer", "a", "--seal-all").check_returncode()

    def has_all_alarms() -> bool:
        status = deployment.run_command("cluster", "status")
        return status.returncode == 3 and all(re.search(rf"\b{name}\b", status.stdout) for name in COMPONENTS)

    for restarted_workers in ([], [deployment.random.choice(workers)], workers):
        cluster.restart_nodes(restarted_workers)
        if not wait_until(has_all_alarms, PROGRESS_TIMEOUT_SECONDS):
            yield f"cluster status lacks an alarm: {deployment.run_command('cluster', 'status').stdout}"
        for name in COMPONENTS:
            if rows := BulkConsumer(deployment, f"{name}.rows").read_until(1, READ_SECONDS):
                yield f"{name} delivered {rows} after the restart of {len(restarted_workers)} workers"


if __name__ == "__main__":
    layout = Layout({**MINIMAL_NODE_COUNTS, "sequencer": 1})
    run_suites(__doc__, [Suite("divergence", "divergence.yaml", layout, [check_divergence])])
