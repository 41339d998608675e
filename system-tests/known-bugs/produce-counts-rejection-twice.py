"""A command that finishes an input after an unclosed quote must count each rejected line once. CONTROL=1 has no unclosed quote."""

from cluster import COMBINED_NODE_COUNTS, Layout
from reproduction import IS_CONTROL, deploy_pipeline, run_reproduction

PIPELINE = """pipeline: ids
sources:
  events: {fields: {id: int64}}
sinks: [events]
"""
TEXT = 'id\n1\nmalformed\n"2"\n'


def check_rejection_count(deployment):
    deploy_pipeline(deployment, PIPELINE)
    input_file = deployment.directory / "events.csv"
    input_file.write_text(TEXT if IS_CONTROL else TEXT[:-2])
    deployment.run_command("produce", "events", input_file)
    input_file.write_text(TEXT)
    result = deployment.run_command("produce", "events", input_file)
    print(result.stdout, result.stderr)
    if " rejected" not in result.stdout:
        raise RuntimeError("the second command has not finished the input")
    return ", 1 rejected" in result.stdout


run_reproduction(check_rejection_count, Layout(COMBINED_NODE_COUNTS))
