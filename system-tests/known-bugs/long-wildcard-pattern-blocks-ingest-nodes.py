"""One event with a long LIKE pattern must not block the ingest nodes. CONTROL=1: the pattern has no `_`."""

import json

from cluster import MINIMAL_NODE_COUNTS, Layout, wait_until
from reproduction import IS_CONTROL, deploy_pipeline, run_reproduction

PIPELINE = """pipeline: searches
sources:
  searches: {fields: {body: string, pattern: string}}
components:
  matches: {type: filter, input: searches, where: "body LIKE pattern"}
sinks: [matches]
"""
PATTERN = "%" + "0" * 300_000 + ("1%" if IS_CONTROL else "_1%")
EVENTS = [{"body": "0" * 700_000, "pattern": PATTERN}, {"body": "a", "pattern": "a"}]
TIMEOUT_SECONDS = 40


def check_next_event(deployment):
    deploy_pipeline(deployment, PIPELINE)
    input_file = deployment.directory / "events.jsonl"
    input_file.write_text("".join(json.dumps(event) + "\n" for event in EVENTS))
    deployment.start_process("produce", deployment.create_command("produce", "searches", input_file))
    consumer = deployment.start_process("consume", deployment.create_command("consume", "matches", "--follow", "--limit", "1"))
    return bool(wait_until(lambda: consumer.poll() == 0, TIMEOUT_SECONDS, 1))


run_reproduction(check_next_event, Layout(MINIMAL_NODE_COUNTS))
