"""A log must be able to rotate once `--first-sequence` has finished its corrected input. CONTROL=1 has no line to correct."""

from cluster import COMBINED_NODE_COUNTS, Layout
from reproduction import IS_CONTROL, deploy_pipeline, run_reproduction

PIPELINE = """pipeline: ids
sources:
  events: {fields: {id: int64}}
sinks: [events]
"""
CORRECTED_TEXT = "id\n1\n2\n"


def check_rotation(deployment):
    deploy_pipeline(deployment, PIPELINE)
    log_file = deployment.directory / "events.csv"
    log_file.write_text(CORRECTED_TEXT if IS_CONTROL else 'id\n1\n"2"x\n')
    deployment.run_command("produce", "events", log_file)
    log_file.write_text(CORRECTED_TEXT)
    deployment.run_command("produce", "events", log_file, "--first-sequence", "0").check_returncode()
    rotated_file = log_file.rename(deployment.directory / "events.csv.1")
    log_file.write_text("id\n3\n")
    result = deployment.run_command("produce", "events", rotated_file, log_file)
    print(result.stdout, result.stderr)
    if result.returncode != 0 and "belongs to the interrupted input" not in result.stderr:
        raise RuntimeError("the command has failed for another reason than the interrupted input")
    return result.stdout.startswith("1 saved")


run_reproduction(check_rotation, Layout(COMBINED_NODE_COUNTS))
