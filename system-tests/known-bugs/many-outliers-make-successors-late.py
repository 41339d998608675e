"""4,096 outlying times must not advance an automatic seal past the valid events after them. CONTROL=1 sends 2,000."""

import time

from cluster import COMBINED_NODE_COUNTS, Layout
from reproduction import IS_CONTROL, call_client, deploy_pipeline, run_reproduction

PIPELINE = """pipeline: outliers
sources:
  events: {fields: {event_time: timestamp}, seal: [event_time]}
sinks: [events]
"""
START_MILLIS = 1_767_225_600_000
OUTLIER_MILLIS = START_MILLIS + 86_400_000
OUTLIER_COUNT = 2_000 if IS_CONTROL else 4_096
# Exceeds the 30 s after which a pause can confirm a jump.
PAUSE_SECONDS = 35


def check_successors(deployment):
    deploy_pipeline(deployment, PIPELINE)
    client = deployment.client
    call_client(client, "open", source="events", producer="0", auto_seal="EVENT_TIME", lateness_millis=5000)
    valid_rows = [[START_MILLIS + 10 * index] for index in range(11_000)]
    call_client(client, "send", first_sequence=0, rows=valid_rows[:10_000])
    call_client(client, "send", first_sequence=10_000, rows=[[OUTLIER_MILLIS]] * OUTLIER_COUNT)
    time.sleep(PAUSE_SECONDS)
    refusals = call_client(client, "send", first_sequence=10_000 + OUTLIER_COUNT, rows=valid_rows[10_000:])["refusals"]
    print(f"{len(refusals)} of 1000 successors were refused: {refusals[:1]}")
    return not refusals


run_reproduction(check_successors, Layout(COMBINED_NODE_COUNTS))
