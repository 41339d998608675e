"""A replace() that 0.4.0 deployed must not end a node by expanding one event to 1.6 GB. CONTROL=1: to 40,000 bytes."""

import json

from cluster import MINIMAL_NODE_COUNTS, Layout, wait_until
from reproduction import CURRENT_PRODUCT, IS_CONTROL, deploy_pipeline, run_reproduction

PIPELINE = """pipeline: messages
sources:
  recipients: {fields: {body: string, name: string}}
components:
  sizes: {type: map, input: recipients, select: {size: "length(replace(body, '%', name))"}}
sinks: [sizes]
"""
EVENTS = [{"body": "%" * (1 if IS_CONTROL else 40_000), "name": "n" * 40_000}, {"body": "", "name": ""}]
TIMEOUT_SECONDS = 60


def check_ingest_nodes(deployment):
    deploy_pipeline(deployment, PIPELINE)
    cluster = deployment.cluster
    cluster.stop_nodes(cluster.nodes)
    cluster.set_product(CURRENT_PRODUCT)
    cluster.restart_all_nodes()
    input_file = deployment.directory / "events.jsonl"
    input_file.write_text("".join(json.dumps(event) + "\n" for event in EVENTS))
    deployment.start_process("produce", deployment.create_command("produce", "recipients", input_file))

    def has_exhausted_heap():
        return any("OutOfMemoryError" in cluster.get_log_file(node).read_text() for node in cluster.get_nodes("ingest"))

    consumer = deployment.start_process("consume", deployment.create_command("consume", "sizes", "--follow", "--limit", "1"))
    if not wait_until(lambda: has_exhausted_heap() or consumer.poll() == 0, TIMEOUT_SECONDS, 1):
        raise TimeoutError("the sink has no record, although no heap is exhausted")
    return not has_exhausted_heap()


run_reproduction(check_ingest_nodes, Layout(MINIMAL_NODE_COUNTS), release_commit="125aedde")
