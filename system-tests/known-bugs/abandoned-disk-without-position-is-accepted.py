"""A node must refuse a directory from after the restored backup, also if that has lost both copies of its position.

CONTROL=1 leaves the copy in the file name.
"""

import shutil

from cluster import MINIMAL_NODE_COUNTS, Layout
from reproduction import IS_CONTROL, run_reproduction


def check_refusal(deployment):
    cluster = deployment.cluster
    abandoned_node = cluster.get_nodes("ingest")[0]
    restored_nodes = [node for node in cluster.nodes if node is not abandoned_node]
    backup_directory = deployment.directory / "backup"
    cluster.stop_nodes(cluster.nodes)
    for node in restored_nodes:
        shutil.copytree(cluster.get_data_directory(node), backup_directory / node.name)
    cluster.restart_all_nodes()
    cluster.stop_nodes(cluster.nodes)
    for node in restored_nodes:
        shutil.rmtree(cluster.get_data_directory(node))
        shutil.copytree(backup_directory / node.name, cluster.get_data_directory(node))
    abandoned_directory = cluster.get_data_directory(abandoned_node)
    (abandoned_directory / "history-position").unlink()
    if not IS_CONTROL:
        next(abandoned_directory.glob("timeline-*")).unlink()
    try:
        cluster.restart_all_nodes()
    except ChildProcessError:
        if "a history that the controllers lack" not in cluster.get_log_file(abandoned_node).read_text():
            raise
        return True
    return False


run_reproduction(check_refusal, Layout(MINIMAL_NODE_COUNTS))
