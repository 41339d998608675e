"""An event that differs from the saved one only in an optional field with a path must get SEQUENCE_CONFLICT.

CONTROL=1 declares the field without a path.
"""

import json

from cluster import MINIMAL_NODE_COUNTS, Layout
from reproduction import IS_CONTROL, deploy_pipeline, run_reproduction

PIPELINE = """pipeline: retries
sources:
  payments: {fields: {id: int64, card: {type: string, optional: true%s}}}
sinks: [payments]
""" % ("" if IS_CONTROL else ", path: card.id")
EVENTS_PATH = "/v1/sources/payments/producers/0/events?first_sequence=0"


def check_conflict(deployment):
    deploy_pipeline(deployment, PIPELINE)
    gateway = deployment.connect_gateway()
    gateway.send_until_answered("POST", EVENTS_PATH, json.dumps({"id": 1}))
    different_event = {"id": 1, "card": "c1" if IS_CONTROL else {"id": "c1"}}
    content, response = gateway.send_until_answered("POST", EVENTS_PATH, json.dumps(different_event))
    print(response.status, content)
    return response.status == 409


run_reproduction(check_conflict, Layout({**MINIMAL_NODE_COUNTS, "gateway": 1}))
