"""The backlog of the default producer `0` must be saved if it opens after another producer, as a Kafka partition may.

Like an import, it opens without a session timeout. CONTROL=1 declares both producers.
"""

import time

from cluster import COMBINED_NODE_COUNTS, Layout
from reproduction import IS_CONTROL, call_client, deploy_pipeline, run_reproduction

PIPELINE = """pipeline: backlog
sources:
  events:
    fields: {event_time: timestamp}
    seal: [event_time]
    %s
sinks: [events]
"""
EVENT_MILLIS = 1_767_225_600_000
# Three times the default session_timeout.
DELAY_SECONDS = 30


def check_backlog(deployment):
    deploy_pipeline(deployment, PIPELINE % ('producers: [web, "0"]' if IS_CONTROL else ""))
    client = deployment.client
    call_client(client, "open", handle=1, source="events", producer="web", removable=True)
    call_client(client, "send", handle=1, first_sequence=0, rows=[[EVENT_MILLIS]])
    call_client(client, "seal", handle=1, before=EVENT_MILLIS + 1000)
    time.sleep(DELAY_SECONDS)
    call_client(client, "open", handle=2, source="events", producer="0")
    refusals = call_client(client, "send", handle=2, first_sequence=0, rows=[[EVENT_MILLIS]])["refusals"]
    print("refusals of the backlog:", refusals)
    return not refusals


run_reproduction(check_backlog, Layout(COMBINED_NODE_COUNTS))
