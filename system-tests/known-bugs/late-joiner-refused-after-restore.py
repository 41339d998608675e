"""A producer that joined after the restore point must be able to resend 35 s after the others. CONTROL=1 resends at once."""

import time

from cluster import COMBINED_NODE_COUNTS, Layout
from reproduction import IS_CONTROL, call_client, deploy_pipeline, run_reproduction

PIPELINE = """pipeline: joiners
sources:
  events: {fields: {event_time: timestamp}, seal: [event_time], producers: [member]}
sinks: [events]
"""
EVENT_MILLIS = 1_767_225_600_000
# Exceeds the 25 s for which a restored source waits at most.
DELAY_SECONDS = 0 if IS_CONTROL else 35


def send_event(client, producer):
    """Opens producer with the handle 0, sends its only event, and returns the refusals."""
    call_client(client, "open", source="events", producer=producer, removable=True)
    return call_client(client, "send", first_sequence=0, rows=[[EVENT_MILLIS]])["refusals"]


def check_resend(deployment):
    cluster = deployment.cluster
    deploy_pipeline(deployment, PIPELINE)
    send_event(deployment.client, "member")
    deployment.run_command("cluster", "backup").check_returncode()
    # Without its archive directory, the cluster adds no further restore point.
    moved_archive = cluster.archive_directory.rename(deployment.directory / "moved-archive")
    if refusals := send_event(deployment.client, "joiner"):
        raise RuntimeError(f"the joiner was refused before the restore: {refusals}")
    deployment.client.stop_process()
    cluster.kill_nodes(cluster.nodes)
    cluster.delete_data()
    moved_archive.rename(cluster.archive_directory)
    cluster.start_nodes(cluster.nodes, "--restore")
    cluster.wait_until_recovered()

    client = deployment.start_adapter("ClientAdapter", str(cluster.file))
    send_event(client, "member")
    call_client(client, "seal", before=EVENT_MILLIS + 1000)
    time.sleep(DELAY_SECONDS)
    refusals = send_event(client, "joiner")
    print("refusals of the event that was acknowledged before the restore:", refusals)
    return not refusals


run_reproduction(check_resend, Layout(COMBINED_NODE_COUNTS, has_archive=True))
