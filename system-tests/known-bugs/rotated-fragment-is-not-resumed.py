"""A log that ended within its first record must be resumed after a rotation. CONTROL=1 puts a complete record first."""

from cluster import COMBINED_NODE_COUNTS, Layout
from reproduction import IS_CONTROL, deploy_pipeline, run_reproduction

PIPELINE = """pipeline: notes
sources:
  notes: {fields: {id: int64, text: string}}
sinks: [notes]
"""
FRAGMENT = "id,text\n" + ("2,x\n" if IS_CONTROL else "") + '3,"a'


def check_resumption(deployment):
    deploy_pipeline(deployment, PIPELINE)
    log_directory = deployment.directory / "logs"
    log_directory.mkdir()
    (log_directory / "app.csv.1").write_text("id,text\n0,x\n")
    deployment.run_command("produce", "notes", log_directory).check_returncode()
    (log_directory / "a.csv").write_text("id,text\n1,x\n")
    log_file = log_directory / "app.csv"
    log_file.write_text(FRAGMENT)
    deployment.run_command("produce", "notes", log_directory)
    log_file.write_text(FRAGMENT + 'b"\n')
    log_file.rename(log_directory / "app.csv.1")
    log_file.write_text("id,text\n4,x\n")
    result = deployment.run_command("produce", "notes", log_directory)
    print(result.stdout, result.stderr)
    if result.returncode != 0 and "--first-sequence" not in result.stderr:
        raise RuntimeError("the command has failed for another reason than the interrupted input")
    return result.returncode == 0


run_reproduction(check_resumption, Layout(COMBINED_NODE_COUNTS))
