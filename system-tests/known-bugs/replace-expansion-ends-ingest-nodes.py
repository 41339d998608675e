"""One event for which replace() computes 1.6 billion characters must not end a node. CONTROL=1: 4 million."""

import json

from cluster import MINIMAL_NODE_COUNTS, Layout, wait_until
from reproduction import IS_CONTROL, deploy_pipeline, run_reproduction

PIPELINE = """pipeline: messages
sources:
  recipients: {fields: {body: string, name: string}}
components:
  rendered: {type: map, input: recipients, select: {text: "replace(body, '%', name)"}}
  empty: {type: filter, input: rendered, where: "text = ''"}
sinks: [empty]
"""
EVENTS = [{"body": "%" * (100 if IS_CONTROL else 40_000), "name": "n" * 40_000}]
TIMEOUT_SECONDS = 60


def check_ingest_nodes(deployment):
    deploy_pipeline(deployment, PIPELINE)
    cluster = deployment.cluster
    input_file = deployment.directory / "events.jsonl"
    input_file.write_text("".join(json.dumps(event) + "\n" for event in [*EVENTS, {"body": "", "name": ""}]))
    deployment.start_process("produce", deployment.create_command("produce", "recipients", input_file))

    def has_exhausted_heap():
        return any("OutOfMemoryError" in cluster.get_log_file(node).read_text() for node in cluster.get_nodes("ingest"))

    consumer = deployment.start_process("consume", deployment.create_command("consume", "empty", "--follow", "--limit", "1"))
    if not wait_until(lambda: has_exhausted_heap() or consumer.poll() == 0, TIMEOUT_SECONDS, 1):
        raise TimeoutError("the last event has no record, although no heap is exhausted")
    return not has_exhausted_heap()


run_reproduction(check_ingest_nodes, Layout(MINIMAL_NODE_COUNTS))
