"""A backtest must finish with the heap of one node if a lookup adds 500 characters to each event. CONTROL=1 adds 8."""

import json
import os
import subprocess

from cluster import COMBINED_NODE_COUNTS, Layout
from reproduction import IS_CONTROL, deploy_pipeline, run_reproduction

PIPELINE = """pipeline: merchants
sources:
  payments:
    fields: {event_time: {type: timestamp, precision: ms}, merchant_id: int64}
    derived: {second: "window(event_time, '1s')"}
    seal: [second]
    retention: 1d
components:
  enriched: {type: lookup, input: payments, table: merchants.csv, fields: {merchant_id: int64, profile: string}, on: [merchant_id]}
  first_payments: {type: top, input: enriched, by: [second], order_by: [event_time], limit: 1}
sinks: [first_payments]
"""
EVENT_COUNT = 3_000_000
MERCHANT_COUNT = 20_000
PROFILE_LENGTH = 8 if IS_CONTROL else 500
START_MILLIS = 1_767_225_600_000


def check_backtest(deployment):
    cluster, directory, random = deployment.cluster, deployment.directory, deployment.random
    merchants = (f"{index},{random.randbytes(PROFILE_LENGTH // 2).hex()}\n" for index in range(MERCHANT_COUNT))
    (directory / "merchants.csv").write_text("merchant_id,profile\n" + "".join(merchants))
    payments = (f"{START_MILLIS + index // 10},{random.randrange(MERCHANT_COUNT)}\n" for index in range(EVENT_COUNT))
    (directory / "payments.csv").write_text("event_time,merchant_id\n" + "".join(payments))
    deploy_pipeline(deployment, PIPELINE, "--shards", "1")
    deployment.run_command("produce", "payments", "payments.csv", "--max-lateness", "1s", "--seal-all").check_returncode()
    expected_records = deployment.consume_sink("first_payments")
    deployment.run_command("cluster", "backup").check_returncode()
    cluster.kill_nodes(cluster.nodes)

    command = [deployment.product.launcher, "run", "pipeline.yaml", "--archive", cluster.archive_directory.as_uri(), "--output", "results"]
    environment = os.environ | {"SEALFLOW_JAVA_OPTIONS": "-Xmx1g -XX:ActiveProcessorCount=4"}
    result = subprocess.run(command, cwd=directory, env=environment, capture_output=True, text=True)
    print(f"the cluster emitted {len(expected_records)} records; the backtest exited with {result.returncode}: {result.stderr}")
    if "heap space" in result.stderr:
        return False
    result.check_returncode()
    actual_records = map(json.loads, (directory / "results" / "first_payments.jsonl").read_text().splitlines())
    return sorted(map(json.dumps, actual_records)) == sorted(map(json.dumps, expected_records))


run_reproduction(check_backtest, Layout(COMBINED_NODE_COUNTS, has_archive=True))
