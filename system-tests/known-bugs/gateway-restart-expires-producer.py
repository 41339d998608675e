"""A declared HTTP producer must stay a member for 60 s after a request. CONTROL=1 does not restart the gateway."""

import json
import time

from cluster import MINIMAL_NODE_COUNTS, Layout
from reproduction import IS_CONTROL, run_reproduction

PIPELINE = """pipeline: counts
sources:
  events: {fields: {time: timestamp}, derived: {second: "window(time, '1s')"}, seal: [second], producers: [a, b, slow]}
components:
  counts: {type: aggregate, input: events, by: [second], compute: {event_count: count(*)}}
sinks: [counts]
"""
SILENCE_SECONDS = 35


def send_event(gateway, producer, sequence, time_millis):
    path = f"/v1/sources/events/producers/{producer}"
    body = json.dumps({"time": time_millis})
    content, _ = gateway.send_until_answered("POST", f"{path}/events?first_sequence={sequence}", body)
    gateway.send_until_answered("POST", f"{path}/seal", json.dumps({"before": time_millis}))
    return json.loads(content)["rejected"]


def check_membership(deployment):
    pipeline_file = deployment.cluster.file.parent / "pipeline.yaml"
    pipeline_file.write_text(PIPELINE)
    deployment.run_command("deploy", pipeline_file).check_returncode()
    gateway = deployment.connect_gateway()
    start_millis = int(time.time() * 1000)
    send_event(gateway, "slow", 0, start_millis)
    if not IS_CONTROL:
        deployment.cluster.restart_nodes(deployment.cluster.get_nodes("gateway"))
    for sequence in range(SILENCE_SECONDS):
        for producer in ("a", "b"):
            send_event(gateway, producer, sequence, start_millis + sequence * 1000)
        time.sleep(1)
    rejections = send_event(gateway, "slow", 1, start_millis + 1000)
    print(rejections)
    return not rejections


run_reproduction(check_membership, Layout({**MINIMAL_NODE_COUNTS, "gateway": 1}))
