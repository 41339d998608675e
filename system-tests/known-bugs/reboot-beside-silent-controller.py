"""Two controllers must elect a leader if one reboots as the third falls silent. CONTROL=1 restarts only its process."""

import signal
import time

from cluster import MINIMAL_NODE_COUNTS, Layout, wait_until
from reproduction import IS_CONTROL, erase_machine_memory, run_reproduction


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
    cluster.kill_nodes(running_nodes[:1])
    if not IS_CONTROL:
        erase_machine_memory(cluster.get_data_directory(running_nodes[0]) / "raft")
    cluster.start_nodes(running_nodes[:1])
    time.sleep(5)
    return wait_until(lambda: find_leader(cluster, running_nodes) is not None, 15)


run_reproduction(check_leader, Layout(MINIMAL_NODE_COUNTS))
