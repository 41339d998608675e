"""Two running controllers must elect a leader. CONTROL=1 restarts one 15 s after the third fell silent, not at once."""

import signal
import time

from cluster import MINIMAL_NODE_COUNTS, Layout, wait_until
from reproduction import IS_CONTROL, run_reproduction


def find_leader(cluster, controllers):
    for node in controllers:
        try:
            if cluster.sum_metric([node], "sealflow_controller_leader"):
                return node
        except OSError:
            continue
    return None


def check_leader(deployment):
    cluster = deployment.cluster
    silent_node = find_leader(cluster, cluster.get_nodes("controller"))
    running_nodes = [node for node in cluster.get_nodes("controller") if node is not silent_node]
    cluster.signal_nodes([silent_node], signal.SIGSTOP)
    time.sleep(15 if IS_CONTROL else 0)
    cluster.restart_nodes(running_nodes[:1])
    time.sleep(5)
    return wait_until(lambda: find_leader(cluster, running_nodes) is not None, 15)


run_reproduction(check_leader, Layout(MINIMAL_NODE_COUNTS))
