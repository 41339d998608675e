"""If the controllers lose their majority in the phase CHECKPOINTING of a replacement, all outputs pause until they have a leader again."""

import json
import threading
import time

from cluster import MINIMAL_NODE_COUNTS, Layout, wait_until
from reproduction import IS_CONTROL, run_reproduction

PIPELINE = """pipeline: alerts
sources:
  events: {fields: {id: int64}, session_timeout: never}
components:
  alerts: {type: map, input: events, add: {version: %d}}
sinks: [alerts]
"""
OUTAGE_SECONDS = 45


def post_event(gateway, event_id):
    path = f"/v1/sources/events/producers/0/events?first_sequence={event_id}"
    body, response = gateway.send_until_answered("POST", path, json.dumps({"id": event_id}))
    if response.status != 200:
        raise RuntimeError(f"event {event_id} was not saved: {body}")


def collect_ids(gateway, delivered_ids):
    while True:
        records, _ = gateway.read_sink("alerts", None)
        delivered_ids.update(record["id"] for record in records)
        time.sleep(0.5)


def wait_for_checkpointing(cluster):
    """Polls each millisecond, because the phase is short."""
    log_files = [cluster.get_log_file(node) for node in cluster.get_nodes("controller")]
    if not wait_until(lambda: any("CHECKPOINTING" in file.read_text() for file in log_files), 90, 0.001):
        raise TimeoutError("no controller logged the phase CHECKPOINTING")
    time.sleep(0.03)


def check_delivery(deployment):
    cluster, gateway = deployment.cluster, deployment.connect_gateway()
    pipeline_file = deployment.directory / "pipeline.yaml"
    pipeline_file.write_text(PIPELINE % 1)
    deployment.run_command("deploy", pipeline_file).check_returncode()
    delivered_ids = set()
    threading.Thread(target=collect_ids, args=(gateway, delivered_ids), daemon=True).start()
    post_event(gateway, 0)
    if not wait_until(lambda: 0 in delivered_ids, 60):
        raise TimeoutError("event 0 was not delivered")

    pipeline_file.write_text(PIPELINE % 2)
    replacement = deployment.start_process("deploy", deployment.create_command("deploy", pipeline_file, "--replace", "--timeout", "10s"))
    wait_for_checkpointing(cluster)
    if IS_CONTROL:
        replacement.wait(60)
        time.sleep(5)
    killed_nodes = cluster.get_nodes("controller")[:2]
    cluster.kill_nodes(killed_nodes)
    time.sleep(2)
    post_event(gateway, 1)
    is_delivered = wait_until(lambda: 1 in delivered_ids, OUTAGE_SECONDS)
    print(f"delivered within {OUTAGE_SECONDS} s without a controller leader: {is_delivered}")
    cluster.start_nodes(killed_nodes)
    print("delivered once the controllers are back:", wait_until(lambda: 1 in delivered_ids, 60))
    return is_delivered


run_reproduction(check_delivery, Layout(MINIMAL_NODE_COUNTS | {"gateway": 1}))
