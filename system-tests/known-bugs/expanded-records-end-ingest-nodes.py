"""A batch whose expanded strings reach a worker, 4 million characters each, must not end a node. CONTROL=1: 2,000."""

import json

from cluster import MINIMAL_NODE_COUNTS, Layout, wait_until
from reproduction import IS_CONTROL, deploy_pipeline, run_reproduction

PIPELINE = """pipeline: messages
sources:
  recipients: {fields: {body: string, name: string}}
components:
  rendered: {type: map, input: recipients, select: {text: "replace(body, '%', name)"}}
sinks: [rendered]
"""
EVENTS = [{"body": "%" * (1 if IS_CONTROL else 2000), "name": f"{index:02000}"} for index in range(300)]
TIMEOUT_SECONDS = 60


def check_ingest_nodes(deployment):
    deploy_pipeline(deployment, PIPELINE)
    cluster = deployment.cluster
    input_file = deployment.directory / "events.jsonl"
    input_file.write_text("".join(json.dumps(event) + "\n" for event in EVENTS))
    deployment.start_process("produce", deployment.create_command("produce", "recipients", input_file))

    def has_exhausted_heap():
        return any("OutOfMemoryError" in cluster.get_log_file(node).read_text() for node in cluster.get_nodes("ingest"))

    consumer = deployment.start_process("consume", deployment.create_command("consume", "rendered", "--follow", "--limit", str(len(EVENTS))))
    if not wait_until(lambda: has_exhausted_heap() or consumer.poll() == 0, TIMEOUT_SECONDS, 1):
        raise TimeoutError("records are missing, although no heap is exhausted")
    return not has_exhausted_heap()


run_reproduction(check_ingest_nodes, Layout(MINIMAL_NODE_COUNTS))
