"""A node must repair a flipped bit in the node id of an earlier release's identity file. CONTROL=1 flips one in the version."""

from cluster import MINIMAL_NODE_COUNTS, Layout
from reproduction import CURRENT_PRODUCT, IS_CONTROL, run_reproduction


def check_repair(deployment):
    cluster = deployment.cluster
    cluster.stop_nodes(cluster.nodes)
    damaged_node = cluster.nodes[0]
    identity_file = cluster.get_data_directory(damaged_node) / "identity"
    content = bytearray(identity_file.read_bytes())
    content[len("format=") if IS_CONTROL else -2] ^= 4
    identity_file.write_bytes(content)
    cluster.set_product(CURRENT_PRODUCT)
    try:
        cluster.restart_all_nodes()
    except ChildProcessError:
        if "another cluster or node" not in cluster.get_log_file(damaged_node).read_text():
            raise
        return False
    return True


run_reproduction(check_repair, Layout(MINIMAL_NODE_COUNTS), release_commit="c5113af")
