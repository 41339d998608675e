"""A batch of failing events, whose errors each quote 100 KB of a lookup, must not end a node. CONTROL=1: none fails."""

import json

from cluster import MINIMAL_NODE_COUNTS, Layout, wait_until
from reproduction import IS_CONTROL, deploy_pipeline, run_reproduction

PIPELINE = """pipeline: orders
sources:
  orders: {fields: {id: int64, template: int64, divisor: int64}}
components:
  described: {type: lookup, input: orders, table: templates.csv, fields: {template: int64, text: string}, on: [template]}
  priced: {type: map, input: described, select: {id: id, text_length: length(text), price: 100 / divisor}}
sinks: [priced]
"""
EVENTS = [{"id": index, "template": 1, "divisor": int(IS_CONTROL)} for index in range(10_000)]
TIMEOUT_SECONDS = 60


def check_ingest_nodes(deployment):
    (deployment.directory / "templates.csv").write_text("template,text\n1," + "x" * 100_000 + "\n")
    deploy_pipeline(deployment, PIPELINE)
    cluster = deployment.cluster
    input_file = deployment.directory / "events.jsonl"
    input_file.write_text("".join(json.dumps(event) + "\n" for event in EVENTS))
    deployment.start_process("produce", deployment.create_command("produce", "orders", input_file))

    def has_exhausted_heap():
        return any("OutOfMemoryError" in cluster.get_log_file(node).read_text() for node in cluster.get_nodes("ingest"))

    command = deployment.create_command("consume", "priced" if IS_CONTROL else "errors", "--follow", "--limit", str(len(EVENTS)))
    consumer = deployment.start_process("consume", command)
    if not wait_until(lambda: has_exhausted_heap() or consumer.poll() == 0, TIMEOUT_SECONDS, 1):
        raise TimeoutError("records are missing, although no heap is exhausted")
    return not has_exhausted_heap()


run_reproduction(check_ingest_nodes, Layout(MINIMAL_NODE_COUNTS))
