"""A running controller must repair a flipped bit in its Raft log. CONTROL=1 restarts it after the damage."""

from cluster import MINIMAL_NODE_COUNTS, Layout, wait_until
from reproduction import IS_CONTROL, run_reproduction

REPAIR_TIMEOUT_SECONDS = 480


def check_repair(deployment):
    cluster = deployment.cluster
    cluster.wait_until_recovered()
    node = cluster.get_nodes("controller")[0]
    log_file = max(cluster.get_data_directory(node).glob("raft/**/log_*"), key=lambda file: file.stat().st_mtime)
    damaged_prefix = bytearray(log_file.read_bytes()[:32])
    damaged_prefix[-1] ^= 4
    with log_file.open("r+b") as stream:
        stream.write(damaged_prefix)
    if IS_CONTROL:
        cluster.restart_nodes([node])

    def is_repaired():
        try:
            return not log_file.read_bytes().startswith(damaged_prefix)
        except FileNotFoundError:
            return True

    return wait_until(is_repaired, REPAIR_TIMEOUT_SECONDS, 5)


run_reproduction(check_repair, Layout(MINIMAL_NODE_COUNTS))
