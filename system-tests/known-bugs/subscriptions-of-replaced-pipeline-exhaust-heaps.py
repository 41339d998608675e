"""1,000 subscriptions on each of four wide sinks must fit the heaps after 18 replacements. CONTROL=1 replaces nothing."""

from concurrent.futures import ThreadPoolExecutor

from cluster import COMBINED_NODE_COUNTS, Layout, wait_until
from reproduction import IS_CONTROL, call_client, deploy_pipeline, run_reproduction

PIPELINE = """pipeline: payments
sources:
  payments:
    fields: {merchant: int64, time: timestamp}
    derived: {hour: "window(time, '1h')"}
    seal: [merchant, hour]
components:
  totals: {type: aggregate, input: payments, by: [merchant, hour], compute: {payment_count: count(*)}}
  totals_0: {type: map, input: totals, add: {tag: %(version)d0}}
  totals_1: {type: map, input: totals, add: {tag: %(version)d1}}
  totals_2: {type: map, input: totals, add: {tag: %(version)d2}}
  totals_3: {type: map, input: totals, add: {tag: %(version)d3}}
sinks: [totals_0, totals_1, totals_2, totals_3]
"""
SUBSCRIPTION_COUNT = 4000
REPLACEMENT_COUNT = 0 if IS_CONTROL else 18


def create_subscription(client, index):
    call_client(client, "subscribe", handle=index, sink=f"totals_{index % 4}", subscription=f"reader-{index}")
    call_client(client, "close", handle=index)


def find_exhausted_nodes(cluster):
    return [node.name for node in cluster.nodes if "OutOfMemoryError" in cluster.get_log_file(node).read_text()]


def check_subscriptions(deployment):
    cluster, client = deployment.cluster, deployment.client
    for index in range(REPLACEMENT_COUNT + 1):
        deploy_pipeline(deployment, PIPELINE % {"version": index + 1}, "--stage-shards", "totals=96", *(["--replace"] if index else []))
    executor = ThreadPoolExecutor(12)
    deployment.resources.callback(executor.shutdown, wait=False, cancel_futures=True)
    calls = [executor.submit(create_subscription, client, index) for index in range(SUBSCRIPTION_COUNT)]
    wait_until(lambda: find_exhausted_nodes(cluster) or all(call.done() for call in calls), 400, 1)
    exhausted_names = find_exhausted_nodes(cluster)
    print(f"after {sum(call.done() for call in calls)} calls, these nodes have exhausted their heap: {exhausted_names}")
    return not exhausted_names and all(call.result(0) is None for call in calls)


run_reproduction(check_subscriptions, Layout(COMBINED_NODE_COUNTS, worker_heap="256m"))
