"""Runs a loopback cluster as separate processes and drives it through the CLI and HTTP. The working directory is the project's root."""

import glob
import http.client
import json
import os
import random
import shutil
import signal
import socket
import ssl
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.parse
from pathlib import Path

SEALFLOW = os.path.abspath("bin/sealflow")
IS_CONTROL = os.environ.get("CONTROL") == "1"
START_TIME = time.monotonic()
CHECK_DIRECTORY = Path(sys.argv[0]).resolve().parent
os.environ.setdefault("SEALFLOW_JAVA_OPTIONS", "-XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2")
COMPACT_LAYOUT = {
    **{f"node-{index}": ["controller", "ingest", "sequencer"] for index in (1, 2, 3)},
    **{f"worker-{index}": ["worker"] for index in (1, 2, 3)},
    "gateway-1": ["gateway"],
}
WORKERS = ["worker-1", "worker-2", "worker-3"]


def print_log(*values):
    print(f"[{time.monotonic() - START_TIME:5.1f}]", *values, flush=True)


def wait_until(predicate, timeout_seconds, description=None):
    """Return the first true value of predicate. On timeout, raise if description is set, else return None."""
    deadline = time.monotonic() + timeout_seconds
    while not (result := predicate()):
        if time.monotonic() > deadline:
            if description:
                raise TimeoutError(f"timeout_seconds={timeout_seconds} passed while waiting for {description}")
            return None
        time.sleep(0.2)
    return result


def find_free_ports(count):
    while True:
        first_port = random.SystemRandom().randrange(12000, 13960, 40)
        try:
            for port in range(first_port, first_port + count):
                with socket.socket() as probe:
                    probe.bind(("127.0.0.1", port))
            return list(range(first_port, first_port + count))
        except OSError:
            continue


class Cluster:
    def __init__(self, roles_by_name=COMPACT_LAYOUT, host="127.0.0.1", **settings):
        self.directory = Path(tempfile.mkdtemp())
        self.processes, self.node_processes, self.next_sequences = [], {}, {}
        ports = find_free_ports(2 * len(roles_by_name))
        self.nodes = {
            name: {"id": index + 1, "name": name, "zone": f"zone-{index % 3 + 1}", "host": host, "port": ports[2 * index], "roles": roles}
            for index, (name, roles) in enumerate(roles_by_name.items())
        }
        self.gateways = [name for name, roles in roles_by_name.items() if "gateway" in roles]
        self.cluster_file = self.directory / "cluster.yaml"
        self.cluster_file.write_text(
            json.dumps({"settings": {"memory": "512MiB", "listen_host": "127.0.0.1", **settings}, "nodes": list(self.nodes.values())})
        )

    def start_cluster(self):
        self.run_sealflow("credentials")
        self.tls_context = ssl.create_default_context(cafile=self.directory / "credentials/ca.pem")
        self.tls_context.check_hostname = False
        self.tls_context.load_cert_chain(self.directory / "credentials/admin.pem")
        self.start_nodes(*self.nodes)

    def build_jar(self):
        """Compile the Java files beside the check, and return the path of their jar."""
        jdk = Path(subprocess.check_output(["bin/find-jdk"], text=True).strip())
        library = "lib" if os.path.isdir("lib") else max(glob.glob(".sealflow/build/*/"), key=os.path.getmtime)
        subprocess.run(
            [
                jdk / "bin/javac",
                "-proc:none",
                "-cp",
                f"{os.path.abspath(library)}/*",
                "-d",
                self.directory / "classes",
                *CHECK_DIRECTORY.glob("*.java"),
            ],
            check=True,
        )
        subprocess.run([jdk / "bin/jar", "cf", self.directory / "components.jar", "-C", self.directory / "classes", "."], check=True)
        return self.directory / "components.jar"

    def write_pipeline(self, pipeline_text):
        (self.directory / "pipeline.yaml").write_text(pipeline_text)
        return self.directory / "pipeline.yaml"

    def deploy_pipeline(self, pipeline_text, *options, check=True):
        return self.run_sealflow("deploy", self.write_pipeline(pipeline_text), *options, check=check)

    def run_sealflow(self, *arguments, check=True):
        result = subprocess.run(
            [SEALFLOW, *map(str, arguments)],
            cwd=self.directory,
            env={**os.environ, "SEALFLOW_CLUSTER": str(self.cluster_file)},
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            timeout=150,
        )
        if check and result.returncode != 0:
            raise RuntimeError(f"sealflow {arguments} exited with status={result.returncode}: {result.stdout}{result.stderr}")
        return result

    def start_nodes(self, *names, awaits_health=True):
        for name in names:
            with open(self.directory / f"{name}.log", "a") as log_file:
                self.node_processes[name] = subprocess.Popen(
                    [SEALFLOW, "node", "--cluster", self.cluster_file, name], stdin=subprocess.DEVNULL, stdout=log_file, stderr=log_file
                )
            self.processes.append(self.node_processes[name])
        for name in names if awaits_health else ():
            wait_until(
                lambda: self.try_request("GET", "/health", node_name=name, timeout_seconds=3)[0] == 200, 120, f"/health of node={name}"
            )

    def signal_nodes(self, signal_number, *names):
        for name in names:
            self.node_processes[name].send_signal(signal_number)

    def kill_nodes(self, *names):
        self.signal_nodes(signal.SIGKILL, *names)
        for name in names:
            self.node_processes[name].wait()

    def get_exited_nodes(self):
        return [name for name, process in self.node_processes.items() if process.poll() is not None]

    def try_request(self, method, path, body=None, node_name=None, timeout_seconds=60):
        """Return the status, body and headers of the response. The status is 0 after a connection error."""
        port = self.nodes[node_name or self.gateways[0]]["port"] + 1
        connection = http.client.HTTPSConnection("127.0.0.1", port, context=self.tls_context, timeout=timeout_seconds)
        try:
            connection.request(method, path, body)
            response = connection.getresponse()
            return response.status, response.read().decode(), response.headers
        except (OSError, http.client.HTTPException) as error:
            return 0, repr(error), {}
        finally:
            connection.close()

    def send_request(self, method, path, body=None, timeout_seconds=90):
        deadline = time.monotonic() + timeout_seconds
        while True:
            status, text, headers = self.try_request(method, path, body)
            if status == 200:
                return text, headers
            if status not in (0, 503) or time.monotonic() > deadline:
                raise RuntimeError(f"{method} {path} returned status={status}: {text[:1000]}")
            time.sleep(0.3)

    def send_events(self, source, events, producer="0"):
        first_sequence = self.next_sequences.get((source, producer), 0)
        self.send_request(
            "POST",
            f"/v1/sources/{source}/producers/{producer}/events?first_sequence={first_sequence}",
            "".join(json.dumps(event) + "\n" for event in events).encode(),
        )
        self.next_sequences[source, producer] = first_sequence + len(events)

    def send_seal(self, source, before, producer="0", **key_selection):
        self.send_request(
            "POST", f"/v1/sources/{source}/producers/{producer}/seal", json.dumps(dict(before=before, **key_selection)).encode()
        )

    def read_sink(self, sink):
        """Return the records of sink that the gateway serves now."""
        rows, query = [], ""
        while True:
            status, text, headers = self.try_request("GET", f"/v1/sinks/{sink}{query}")
            if status != 200 or not text.strip():
                return rows
            rows += [json.loads(line) for line in text.split("\n") if line]
            query = "?cursor=" + urllib.parse.quote(headers["Sealflow-Cursor"])

    def consume_sink(self, sink):
        """Return the exit status of `sealflow consume` and its records."""
        result = self.run_sealflow("consume", sink, check=False)
        return result.returncode, [json.loads(line) for line in result.stdout.split("\n") if line]

    def get_status(self):
        return self.run_sealflow("cluster", "status", check=False).stdout

    def close(self):
        for process in self.processes:
            process.kill()
            process.wait()
        if "LOG_DIRECTORY" in os.environ:
            shutil.copytree(
                self.directory, os.environ["LOG_DIRECTORY"], dirs_exist_ok=True, ignore=shutil.ignore_patterns("data*", "credentials")
            )
        shutil.rmtree(self.directory, ignore_errors=True)


def run_check(check_promise, roles_by_name=COMPACT_LAYOUT, **settings):
    """Exit with 0 if check_promise(cluster) returns True, with 1 if it returns False, and with 2 on an exception."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    cluster = Cluster(roles_by_name, **settings)
    try:
        subprocess.run([SEALFLOW, "--version"], check=True, stdout=subprocess.DEVNULL)
        exit_status = 0 if check_promise(cluster) else 1
    except Exception:
        traceback.print_exc()
        exit_status = 2
    finally:
        cluster.close()
    print_log(["the promise holds", "the promise is BROKEN", "harness error"][exit_status])
    sys.exit(exit_status)
