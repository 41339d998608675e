"""A record that a client renumbers after a GET must be saved once, although its first request arrives afterwards.

CONTROL=1 opens the producer with a PUT instead. Two equal records with their own numbers must be saved twice in either case.
"""

import json

from cluster import MINIMAL_NODE_COUNTS, Layout
from reproduction import IS_CONTROL, deploy_pipeline, run_reproduction

PIPELINE = """pipeline: renumbered
sources:
  events: {fields: {name: string}, producers: [renumbering, repeating]}
sinks: [events]
"""


def send_record(gateway, producer, query):
    path = f"/v1/sources/events/producers/{producer}/events?{query}"
    content, response = gateway.send_until_answered("POST", path, json.dumps({"name": producer}))
    print(path, response.status, content)


def check_counts(deployment):
    deploy_pipeline(deployment, PIPELINE)
    gateway = deployment.connect_gateway()
    # The request with the number 0 is lost, and that with the number 1 is delayed. The client drops the lost record.
    content, _ = gateway.send_until_answered("PUT" if IS_CONTROL else "GET", "/v1/sources/events/producers/renumbering")
    position = json.loads(content)
    session = f"&session={position['session']}" if IS_CONTROL else ""
    send_record(gateway, "renumbering", f"first_sequence={position['next_sequence']}{session}")
    send_record(gateway, "renumbering", "first_sequence=1")

    # The same requests, from a client that has two equal records.
    gateway.send_until_answered("GET", "/v1/sources/events/producers/repeating")
    send_record(gateway, "repeating", "first_sequence=0")
    send_record(gateway, "repeating", "first_sequence=1")

    output = deployment.run_command("consume", "events").stdout
    print(output)
    return output.count("renumbering") == 1 and output.count("repeating") == 2


run_reproduction(check_counts, Layout({**MINIMAL_NODE_COUNTS, "gateway": 1}))
