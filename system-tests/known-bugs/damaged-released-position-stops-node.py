"""A node must repair a flipped bit in the only copy of its position that 0.4.0 has written. CONTROL=1 flips none."""

from cluster import MINIMAL_NODE_COUNTS, Layout
from reproduction import CURRENT_PRODUCT, IS_CONTROL, run_reproduction


def check_repair(deployment):
    cluster = deployment.cluster
    cluster.stop_nodes(cluster.nodes)
    damaged_node = cluster.get_nodes("ingest")[0]
    position_file = cluster.get_data_directory(damaged_node) / "history-position"
    content = bytearray(position_file.read_bytes())
    content[0] ^= 0 if IS_CONTROL else 1
    position_file.write_bytes(content)
    cluster.set_product(CURRENT_PRODUCT)
    try:
        cluster.restart_all_nodes()
    except ChildProcessError:
        if "no valid 'history-position'" not in cluster.get_log_file(damaged_node).read_text():
            raise
        return False
    return True


run_reproduction(check_repair, Layout(MINIMAL_NODE_COUNTS), release_commit="125aedde")
