"""Expired state must leave the disks within half the `ttl`, also beside many younger keys. With CONTROL=1 those expire too."""

from contextlib import suppress
from datetime import UTC, datetime, timedelta

from cluster import Layout, wait_until
from reproduction import IS_CONTROL, deploy_pipeline, run_reproduction

PIPELINE = """pipeline: notes
sources:
  payments:
    fields: {event_time: timestamp, card_id: int64, note: string}
    seal: [event_time]
    session_timeout: never
components:
  profiles:
    type: aggregate
    input: payments
    by: [card_id]
    emit: running
    ttl: 24h
    compute: {payment_count: count(*), last_note: max(note)}
    having: payment_count >= 2
sinks: [profiles]
"""
LARGE_KEY_COUNT = 20_000
SMALL_KEY_COUNT = 600_000
START_TIME = datetime(2026, 1, 1, tzinfo=UTC)


def send_payments(deployment, hour, card_ids, note):
    event_time = START_TIME + timedelta(hours=hour)
    input_file = deployment.directory / f"payments-{hour}.csv"
    event_millis = int(event_time.timestamp()) * 1000
    input_file.write_text("event_time,card_id,note\n" + "".join(f"{event_millis},{card_id},{note}{card_id}\n" for card_id in card_ids))
    seal_time = (event_time + timedelta(seconds=1)).isoformat()
    deployment.run_command("produce", "payments", input_file, "--seal-before", seal_time).check_returncode()


def count_large_notes(cluster):
    """Returns the highest count in the sorted runs of one worker."""
    note_counts = {node.name: 0 for node in cluster.get_nodes("worker")}
    for node in cluster.get_nodes("worker"):
        for run_file in cluster.get_data_directory(node).glob("shards/*/sorted-*"):
            with suppress(FileNotFoundError):
                note_counts[node.name] += run_file.read_bytes().count(b"large-")
    return max(note_counts.values())


def check_expiry(deployment):
    cluster = deployment.cluster
    deploy_pipeline(deployment, PIPELINE)
    send_payments(deployment, 0, range(LARGE_KEY_COUNT), "large-" + "x" * 4000)
    send_payments(deployment, 1 if IS_CONTROL else 23, range(LARGE_KEY_COUNT, LARGE_KEY_COUNT + SMALL_KEY_COUNT), "")
    deployment.consume_sink("profiles")
    if not wait_until(lambda: count_large_notes(cluster) > LARGE_KEY_COUNT // 2, 60, 2):
        raise TimeoutError("the state was not written to disk")
    for hour in (25, 31, 38, 46):
        send_payments(deployment, hour, [-hour], "")
    deployment.consume_sink("profiles")
    is_freed = wait_until(lambda: count_large_notes(cluster) <= LARGE_KEY_COUNT // 100, 60, 5)
    print(f"22 h after their expiry, a worker stores {count_large_notes(cluster)} of {LARGE_KEY_COUNT} notes")
    return is_freed


run_reproduction(check_expiry, Layout({"controller-ingest": 3, "worker": 3}, worker_heap="96m"))
