"""If one ingest node dies and the machine of a second reboots, a `producer` credential must continue to save. CONTROL=1 uses `admin`."""

import shutil
import time

from cluster import Layout, wait_until
from reproduction import IS_CONTROL, call_client, deploy_pipeline, erase_machine_memory, run_reproduction

PIPELINE = """pipeline: restricted
sources:
  events: {fields: {id: int64}}
sinks: [events]
"""
TIMEOUT_SECONDS = 60


def start_restricted_client(deployment):
    """ClientAdapter reads the admin.pem beside its cluster file, so it gets a copy of that file."""
    client_directory = deployment.directory / "client"
    (client_directory / "credentials").mkdir(parents=True)
    options = ("--role", "producer", "--name", "events/0", "--output", client_directory / "credentials" / "admin.pem")
    deployment.run_command("credentials", *options).check_returncode()
    return deployment.start_adapter("ClientAdapter", str(shutil.copy(deployment.cluster_file, client_directory)))


def check_acknowledgement(deployment):
    deploy_pipeline(deployment, PIPELINE)
    client = deployment.client if IS_CONTROL else start_restricted_client(deployment)
    call_client(client, "open", source="events", producer="0", removable=True)
    call_client(client, "send", first_sequence=0, rows=[[0]])
    killed_nodes = deployment.cluster.get_nodes("ingest")[1:]
    deployment.cluster.kill_nodes(killed_nodes)
    for journal_directory in deployment.directory.rglob("journal"):
        erase_machine_memory(journal_directory.parent)
    outcome = client.start_call({"operation": "send", "first_sequence": 1, "rows": [[1]]})
    time.sleep(1)
    deployment.cluster.start_nodes(killed_nodes[:1])
    is_answered = wait_until(outcome.done, TIMEOUT_SECONDS)
    print(f"answered within {TIMEOUT_SECONDS} s by two ingest nodes: {is_answered}")
    deployment.cluster.start_nodes(killed_nodes[1:])
    print("outcome once the third is back:", outcome.result(TIMEOUT_SECONDS))
    return is_answered and outcome.result() == {"refusals": []}


run_reproduction(check_acknowledgement, Layout({"controller": 3, "ingest-worker": 3}))
