"""No producer may expire if one zone dies while its client saturates a slow link. CONTROL=1 sends below the link's rate."""

import json
import shutil
import socket
import threading
import time
from contextlib import suppress

from cluster import COMBINED_NODE_COUNTS, Layout
from reproduction import IS_CONTROL, call_client, deploy_pipeline, run_reproduction

PIPELINE = """pipeline: totals
sources:
  events:
    fields: {event_time: timestamp, note: string}
    derived: {second: "window(event_time, '1s')"}
    seal: [second]
components:
  totals: {type: aggregate, input: events, by: [second], compute: {event_count: count(*)}}
sinks: [totals]
"""
LINK_BYTES_PER_SECOND = 6_250_000
# A majority has a direct connection, because nobody expires while most members are silent.
DIRECT_PRODUCERS = range(22)
PROXIED_PRODUCERS = range(22, 42)


class SlowLink:
    """A loopback proxy that limits what a client sends to all nodes together."""

    def __init__(self):
        self._lock = threading.Lock()
        self._next_send_time = 0

    def proxy_port(self, node_port):
        listener = socket.create_server(("127.0.0.1", 0))
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
        threading.Thread(target=self._accept_connections, args=(listener, node_port), daemon=True).start()
        return listener.getsockname()[1]

    def _accept_connections(self, listener, node_port):
        while True:
            client, _ = listener.accept()
            try:
                server = socket.create_connection(("127.0.0.1", node_port))
            except OSError:
                client.close()
                continue
            for source, target in ((client, server), (server, client)):
                target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self._forward_bytes, args=(source, target, source is client), daemon=True).start()

    def _forward_bytes(self, source, target, is_limited):
        with suppress(OSError):
            while data := source.recv(32768):
                if is_limited:
                    with self._lock:
                        send_time = max(self._next_send_time, time.monotonic() - 0.05) + len(data) / LINK_BYTES_PER_SECOND
                        self._next_send_time = send_time
                    time.sleep(max(0, send_time - time.monotonic()))
                target.sendall(data)
        with suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)


def start_proxied_client(deployment):
    link, configuration = SlowLink(), json.loads(deployment.cluster_file.read_text())
    for node in configuration["nodes"]:
        node |= {"port": link.proxy_port(node["port"]), "http_port": node["port"] + 1}
    client_directory = deployment.directory / "client"
    shutil.copytree(deployment.cluster_file.parent / "credentials", client_directory / "credentials")
    (client_directory / "cluster.yaml").write_text(json.dumps(configuration))
    return deployment.start_adapter("ClientAdapter", str(client_directory))


def find_expiries(cluster):
    log_texts = [cluster.get_log_file(node).read_text() for node in cluster.get_nodes("controller")]
    return [line for text in log_texts for line in text.splitlines() if "becomes EXPIRED" in line]


def check_membership(deployment):
    cluster = deployment.cluster
    deploy_pipeline(deployment, PIPELINE)
    client = start_proxied_client(deployment)
    for adapter, handles in ((deployment.client, DIRECT_PRODUCERS), (client, PROXIED_PRODUCERS)):
        for handle in handles:
            call_client(adapter, "open", handle=handle, source="events", producer=str(handle), removable=True)
    time.sleep(12)
    notes = [deployment.random.randbytes(512).hex() for _ in range(56)]
    outcomes = []

    def send_batches(duration_seconds):
        """A call blocks while the client's buffer is full."""
        deadline = time.monotonic() + duration_seconds
        while time.monotonic() < deadline and not find_expiries(cluster):
            request = {
                "operation": "send",
                "first_sequence": len(outcomes) // len(PROXIED_PRODUCERS) * len(notes),
                "rows": [[time.time_ns() // 1_000_000, note] for note in notes],
            }
            outcomes.extend([client.start_call(request | {"handle": handle}) for handle in PROXIED_PRODUCERS])
            time.sleep(1 if IS_CONTROL else 0)

    send_batches(20)
    cluster.kill_nodes([node for node in cluster.nodes if node.zone == "zone-3"])
    send_batches(55)
    results = [outcome.result() for outcome in outcomes if outcome.done()]
    failures, expiries = [result for result in results if "error" in result], find_expiries(cluster)
    print(f"{len(results)} of {len(outcomes)} batches have an outcome; failures: {failures[:1]}; expiries:", *expiries, sep="\n")
    if not expiries and (failures or not results):
        raise RuntimeError("the load failed without an expiry")
    return not expiries


run_reproduction(check_membership, Layout(COMBINED_NODE_COUNTS | {"ingest": 6}))
