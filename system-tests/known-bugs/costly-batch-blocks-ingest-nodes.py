"""The evaluation of a batch that computes GBs must not make an ingest node unreachable. CONTROL=1: it computes MBs."""

import json

from cluster import MINIMAL_NODE_COUNTS, Layout, wait_until
from reproduction import IS_CONTROL, deploy_pipeline, run_reproduction

PIPELINE = """pipeline: messages
sources:
  recipients: {fields: {body: string, name: string}}
components:
  sizes: {type: map, input: recipients, select: {size: "length(replace(replace(body, '%', name), '0', '00'))"}}
sinks: [sizes]
"""
EVENTS = [{"body": "%" * (1 if IS_CONTROL else 2000), "name": f"{index:01000}"} for index in range(1000)]
TIMEOUT_SECONDS = 300


def check_ingest_nodes(deployment):
    deploy_pipeline(deployment, PIPELINE)
    cluster = deployment.cluster
    input_file = deployment.directory / "events.jsonl"
    input_file.write_text("".join(json.dumps(event) + "\n" for event in EVENTS))
    deployment.start_process("produce", deployment.create_command("produce", "recipients", input_file))

    def has_unreachable_node():
        logs = "".join(cluster.get_log_file(node).read_text() for node in cluster.get_nodes("controller"))
        return any(f"Node {node.name} is unreachable" in logs for node in cluster.get_nodes("ingest"))

    command = deployment.create_command("consume", "sizes", "--follow", "--limit", str(len(EVENTS)))
    consumer = deployment.start_process("consume", command)
    if not wait_until(lambda: has_unreachable_node() or consumer.poll() == 0, TIMEOUT_SECONDS, 1):
        raise TimeoutError("records are missing, although every ingest node is reachable")
    return not has_unreachable_node()


run_reproduction(check_ingest_nodes, Layout(MINIMAL_NODE_COUNTS))
