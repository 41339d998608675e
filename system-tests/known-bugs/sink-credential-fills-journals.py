"""A subscription that a `--sink` credential never commits must not fill the journals. CONTROL=1 reads without a subscription."""

import time

from cluster import COMBINED_NODE_COUNTS, Layout, wait_until
from reproduction import IS_CONTROL, deploy_pipeline, run_reproduction

PIPELINE = """pipeline: notes
sources:
  events: {fields: {note: string}}
sinks: [{stream: events, retention: 1s}]
"""
DISK_BUDGET_MIB = 64
TIMEOUT_SECONDS = 40


def check_journals(deployment):
    deploy_pipeline(deployment, PIPELINE)
    deployment.run_command("credentials", "--role", "consumer", "--sink", "events", "--output", "reader.pem").check_returncode()
    options = () if IS_CONTROL else ("--subscription", "uncommitted")
    deployment.run_command("consume", "events", "--credential", "reader.pem", *options).check_returncode()
    input_file = deployment.directory / "events.csv"
    # Four times the budget, in notes of 1 KiB.
    input_file.write_text("note\n" + "".join(deployment.random.randbytes(512).hex() + "\n" for _ in range(4096 * DISK_BUDGET_MIB)))
    deployment.run_command("produce", "events", input_file).check_returncode()
    # Input is saved beyond the budget, so the journals fill only as the shard emits it.
    time.sleep(10)
    is_healthy = wait_until(lambda: deployment.run_command("cluster", "status").returncode == 0, TIMEOUT_SECONDS, 2)
    status = deployment.run_command("cluster", "status").stdout
    print(status)
    if not is_healthy and ("is full" not in status or "'uncommitted@" not in status):
        raise RuntimeError("the cluster is unhealthy for another reason than the subscription")
    return is_healthy


run_reproduction(check_journals, Layout(COMBINED_NODE_COUNTS, settings={"disk_budget": f"{DISK_BUDGET_MIB}MiB"}))
