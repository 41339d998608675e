"""A replacement must be able to remove a component whose replicas have diverged. CONTROL=1 sends no event."""

import time

from cluster import MINIMAL_NODE_COUNTS, Layout
from reproduction import IS_CONTROL, run_reproduction

SOURCES = """pipeline: diverged
sources:
  events: {fields: {id: int64}}
"""
COMPONENTS = """components:
  reader:
    type: custom
    class: audit.ProcessIdReader
    inputs: {events: events}
    outputs: {rows: {process_id: int64}}
    paths: [{from: events, to: rows, label: CR}]
sinks: [events, reader.rows]
"""
ALARM_TIMEOUT_SECONDS = 60


def wait_until_stopped(deployment):
    deadline = time.monotonic() + ALARM_TIMEOUT_SECONDS
    while deployment.run_command("cluster", "status").stdout.count("not deterministic") < 2:
        if time.monotonic() > deadline:
            raise TimeoutError(f"no two replicas stopped within {ALARM_TIMEOUT_SECONDS} s")
        time.sleep(1)


def check_replacement(deployment):
    pipeline_file = deployment.directory / "pipeline.yaml"
    pipeline_file.write_text(SOURCES + COMPONENTS)
    jar = deployment.product.compile_components(deployment.directory)
    deployment.run_command("deploy", pipeline_file, "--jar", jar, "--no-verify").check_returncode()
    if not IS_CONTROL:
        input_file = deployment.directory / "events.jsonl"
        input_file.write_text('{"id": 1}\n')
        deployment.run_command("produce", "events", input_file).check_returncode()
        wait_until_stopped(deployment)
    pipeline_file.write_text(SOURCES + "sinks: [events]\n")
    result = deployment.run_command("deploy", pipeline_file, "--replace")
    print(result.stdout, result.stderr)
    return result.returncode == 0


run_reproduction(check_replacement, Layout(MINIMAL_NODE_COUNTS))
