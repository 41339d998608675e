#!/usr/bin/env python3
"""Sends generated events at a high rate while nodes fail and the pipeline is replaced, and recomputes every sink."""

import signal
import time
from collections import Counter
from collections.abc import Iterator
from functools import partial

from bulk import PROGRESS_TIMEOUT_SECONDS
from cluster import DEFAULT_LAYOUT
from directed import Deployment, Suite, run_suites
from rate_expected import Load
from rate_recording import check_load
from rate_replacements import start_replacement


def inject_faults(deployment: Deployment, end_time: float) -> Counter[str]:
    """Each round keeps one node of every role down during a replacement, and restarts a second one meanwhile.

    Half of the rounds restart all other workers, so that every replica continues from a checkpoint.
    """
    cluster, generator = deployment.cluster, deployment.random
    counts: Counter[str] = Counter()
    while time.monotonic() < end_time:
        time.sleep(generator.uniform(2, 5))
        replacement = start_replacement(deployment)
        time.sleep(generator.uniform(0, 4))
        pairs = [
            generator.sample(cluster.get_nodes(role), 2) for role in ("controller", "ingest", "worker", "sequencer")
        ]
        absent, restarted = [pair[0] for pair in pairs], [pair[1] for pair in pairs]
        if generator.random() < 0.5:
            restarted += [node for node in cluster.get_nodes("worker") if node not in absent + restarted]
        is_paused = generator.random() < 0.3
        if is_paused:
            cluster.signal_nodes(absent, signal.SIGSTOP)
        else:
            cluster.kill_nodes(absent)
        time.sleep(generator.uniform(1, 4))
        cluster.restart_nodes(restarted)
        time.sleep(generator.uniform(2, 5))
        if is_paused:
            cluster.signal_nodes(absent, signal.SIGCONT)
        else:
            cluster.start_nodes(absent)
        counts["node faults"] += len(absent) + len(restarted)
        counts["replacements that failed" if replacement.wait(PROGRESS_TIMEOUT_SECONDS) else "replacements"] += 1
        cluster.wait_until_recovered()
    return counts


def check_rate(deployment: Deployment) -> Iterator[str]:
    return check_load(deployment, Load(), partial(inject_faults, deployment))


if __name__ == "__main__":
    run_suites(__doc__, [Suite("rate", "rate.yaml", DEFAULT_LAYOUT, [check_rate])])
