#!/usr/bin/env python3
"""Checks that connections are authenticated, and that a credential acts only in its role."""

import json
import socket
import ssl
import subprocess
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster import MINIMAL_NODE_COUNTS, Cluster, Layout, wait_until
from directed import Deployment, Suite, describe_differences, run_suites

CREDENTIALS = {
    "one-name.pem": ("--role", "producer", "--name", "lines/a"),
    "one-source.pem": ("--role", "producer", "--name", "lines/*"),
    "consumer.pem": ("--role", "consumer"),
}
# The credentials that may send as each producer.
SENDERS = {
    ("lines", "a"): ("one-name.pem", "one-source.pem"),
    ("lines", "ab"): ("one-source.pem",),
    ("posts", "a"): (),
}
ADMIN_COMMANDS = (
    ("producers", "add", "posts", "added"),
    ("producers", "remove", "posts", "a"),
    ("cluster", "drain", "worker-1"),
)
SOCKET_TIMEOUT_SECONDS = 20
CONCURRENT_COMMAND_COUNT = 4


def check_authentication(deployment: Deployment) -> Iterator[str]:
    """A client without a certificate, or with that of another cluster, gets no answer on either port."""
    other_cluster = Cluster(deployment.product, deployment.directory / "other", Layout(MINIMAL_NODE_COUNTS))
    own_directory = deployment.cluster.file.parent / "credentials"
    for credential in (None, other_cluster.file.parent / "credentials" / "admin.pem"):
        for node in deployment.cluster.nodes:
            for port in (node.port, node.port + 1):
                if response := request_metrics(port, own_directory / "ca.pem", credential):
                    yield f"port {port} of {node.name} answered {response!r} to the credential {credential}"
    if not request_metrics(deployment.cluster.nodes[0].port + 1, own_directory / "ca.pem", own_directory / "admin.pem"):
        yield "the cluster's own credential got no metrics"


def request_metrics(port: int, authority: Path, credential: Path | None) -> bytes:
    context = ssl.create_default_context(cafile=authority)
    context.check_hostname = False
    if credential:
        context.load_cert_chain(credential)
    with socket.create_connection(("127.0.0.1", port), SOCKET_TIMEOUT_SECONDS) as connection:
        try:
            with context.wrap_socket(connection) as stream:
                stream.sendall(b"GET /metrics HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n")
                return stream.recv(100)
        except (ssl.SSLError, ConnectionError):
            return b""


def check_roles(deployment: Deployment) -> Iterator[str]:
    """Tries each operation with each credential, over HTTP and as a command. Only permitted ones have an effect."""
    directory = deployment.cluster.file.parent / "credentials"
    for credential, options in CREDENTIALS.items():
        deployment.run_command("credentials", *options, "--output", directory / credential).check_returncode()
    saved_ids: list[int] = []
    commands: list[tuple[str, tuple[str | Path, ...], bool]] = []
    for credential in CREDENTIALS:
        is_consumer = credential == "consumer.pem"
        requests: list[tuple[str, str, str | None, bool]] = [
            ("GET", "/v1/sinks/lines", None, is_consumer),
            ("GET", "/v1/status", None, is_consumer),
            ("GET", "/metrics", None, is_consumer),
            ("POST", "/v1/sources/posts/producers/a/seal", '{"before": "end"}', False),
            ("PUT", "/v1/sources/posts/producers/added", None, False),
        ]
        if not is_consumer:
            requests.append(("DELETE", "/v1/sinks/lines/subscriptions/audit", None, False))
        for (source, name), senders in SENDERS.items():
            http_id, command_id = (deployment.random.randrange(2**62) for _ in range(2))
            path = f"/v1/sources/{source}/producers/{name}/events?first_sequence={len(saved_ids)}"
            requests.append(("POST", path, json.dumps({"id": http_id, "time": 0}), credential in senders))
            file = deployment.directory / f"{command_id}.csv"
            file.write_text(f"id,time\n{command_id},0\n")
            commands.append((credential, ("produce", source, file, "--producer", name), credential in senders))
            saved_ids += (http_id, command_id) if credential in senders else ()
        commands.append((credential, ("consume", "lines", "--limit", "1", "--follow"), is_consumer))
        commands += ((credential, command, False) for command in ADMIN_COMMANDS)
        gateway = deployment.connect_gateway(credential)
        for method, path, body, is_permitted in requests:
            if (status := gateway.send_until_answered(method, path, body)[1].status) != (200 if is_permitted else 403):
                yield f"{method} {path} with {credential} returned {status}"

    def run_command(credential: str, arguments: tuple[str | Path, ...], is_permitted: bool) -> str | None:
        try:
            result = deployment.run_command(*arguments, "--credential", directory / credential)
        except subprocess.TimeoutExpired:
            return f"{arguments} with {credential} neither succeeded nor failed"
        if (result.returncode == 0) != is_permitted or (result.stdout and not is_permitted):
            return f"{arguments} with {credential} exited with {result.returncode}: {result.stdout} {result.stderr}"
        return None

    # Permitted commands would fence each other, while refused ones may wait for a timeout.
    yield from filter(None, (run_command(*command) for command in commands if command[2]))
    with ThreadPoolExecutor(CONCURRENT_COMMAND_COUNT) as executor:
        calls = [executor.submit(run_command, *command) for command in commands if not command[2]]
        yield from filter(None, (call.result() for call in calls))
    yield from check_effects(deployment, saved_ids)


def check_effects(deployment: Deployment, saved_ids: list[int]) -> Iterator[str]:
    actual = [(record["id"],) for record in deployment.consume_sink("lines")]
    yield from describe_differences("lines", actual, zip(saved_ids))
    if "drain" in (status := deployment.run_command("cluster", "status").stdout):
        yield f"a node is draining: {status}"
    # The window closes with this event alone only if `a` is still the one member, and has sent and sealed nothing.
    file = deployment.directory / "posts.csv"
    file.write_text("id,time\n1,0\n")
    deployment.run_command("produce", "posts", file, "--producer", "a", "--seal-all")
    if [record["id_sum"] for record in deployment.consume_sink("post_counts")] != [1]:
        yield "a refused operation has changed the source posts"


def check_revocation(deployment: Deployment) -> Iterator[str]:
    """Revokes a credential of check_roles. The gateway still refuses it after a restart without controllers."""
    cluster = deployment.cluster
    directory = cluster.file.parent / "credentials"
    deployment.run_command("credentials", "--role", "consumer", "--output", directory / "kept.pem").check_returncode()
    deployment.run_command("credentials", "revoke", directory / "consumer.pem").check_returncode()

    def get_statuses() -> list[int]:
        gateways = map(deployment.connect_gateway, ("consumer.pem", "kept.pem"))
        return [gateway.send_until_answered("GET", "/metrics")[1].status for gateway in gateways]

    if not wait_until(lambda: get_statuses() == [403, 200], SOCKET_TIMEOUT_SECONDS):
        yield f"a revoked and a valid credential got the statuses {get_statuses()}"
    result = deployment.run_command("consume", "lines", "--credential", directory / "consumer.pem")
    if result.stdout or "revoked" not in result.stderr:
        yield f"consume with a revoked credential returned {result}"
    cluster.kill_nodes(cluster.nodes)
    cluster.start_nodes(cluster.get_nodes("gateway"))
    if (statuses := get_statuses()) != [403, 200]:
        yield f"after a restart, a revoked and a valid credential got the statuses {statuses}"


if __name__ == "__main__":
    layout = Layout({**MINIMAL_NODE_COUNTS, "gateway": 1})
    run_suites(
        __doc__, [Suite("roles", "interfaces.yaml", layout, [check_authentication, check_roles, check_revocation])]
    )
