"""Starts a private local cluster and drives it through the command line and the HTTP gateway."""

import glob
import http.client
import json
import os
import shutil
import ssl
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.parse


class HarnessError(Exception):
    pass


class UnavailableError(HarnessError):
    pass


class Cluster:
    def __init__(self):
        self.directory = tempfile.mkdtemp()
        self.cluster_directory = os.path.join(self.directory, "cluster")
        self.next_sequences = {}
        self.is_started = False

    def run_command(self, *arguments, is_checked=True, timeout=240):
        result = subprocess.run(
            ["bin/sealflow", *arguments],
            capture_output=True,
            text=True,
            timeout=timeout,
            env=dict(os.environ, SEALFLOW_CLUSTER=self.cluster_directory),
        )
        if is_checked and result.returncode != 0:
            raise HarnessError(f"sealflow {' '.join(arguments)} exited with {result.returncode}: {result.stdout}{result.stderr}")
        return result

    def write_file(self, name, text):
        path = os.path.join(self.directory, name)
        with open(path, "w") as file:
            file.write(text)
        return path

    def analyze_pipeline(self, text):
        """Returns the JSON report, or None if the file is refused as invalid."""
        result = self.run_command("analyze", self.write_file("pipeline.yaml", text), "--format", "json", is_checked=False)
        return json.loads(result.stdout) if result.stdout.strip() else None

    def start_nodes(self, memory="512MiB"):
        os.mkdir(self.cluster_directory)
        self.is_started = True
        self.run_command("cluster", "start", "--setting", f"memory={memory}")
        self.gateway = urllib.parse.urlparse(self.run_command("cluster", "url").stdout.strip())
        credentials = os.path.join(self.cluster_directory, "credentials")
        self.tls_context = ssl.create_default_context(cafile=os.path.join(credentials, "ca.pem"))
        self.tls_context.load_cert_chain(os.path.join(credentials, "admin.pem"))

    def deploy_pipeline(self, text, *options, is_checked=True):
        return self.run_command("deploy", self.write_file("pipeline.yaml", text), *options, is_checked=is_checked)

    def send_request(self, method, path, body=None, retry_timeout=90):
        deadline = time.time() + retry_timeout
        while True:
            connection = http.client.HTTPSConnection(self.gateway.hostname, self.gateway.port, context=self.tls_context, timeout=120)
            connection.request(method, path, body)
            response = connection.getresponse()
            text = response.read().decode()
            connection.close()
            if response.status == 200:
                return text, response.headers
            if response.status != 503 or time.time() > deadline:
                error_type = UnavailableError if response.status == 503 else HarnessError
                raise error_type(f"{method} {path} returned status {response.status}: {text[:1000]}")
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
        rows, query = [], ""
        while True:
            text, headers = self.send_request("GET", f"/v1/sinks/{sink}{query}", retry_timeout=0)
            if not text.strip():
                return rows
            rows += [json.loads(line) for line in text.split("\n") if line]
            query = "?cursor=" + urllib.parse.quote(headers["Sealflow-Cursor"])

    def wait_for_rows(self, sink, row_count, timeout=45):
        """Returns the rows of `sink` once it has `row_count` of them, or after `timeout` seconds."""
        deadline = time.time() + timeout
        while True:
            try:
                rows = self.read_sink(sink)
            except UnavailableError:
                rows = []
            if len(rows) >= row_count or time.time() > deadline:
                return rows
            time.sleep(0.5)

    def get_alarms(self):
        status = self.run_command("cluster", "status", is_checked=False).stdout
        return [line.strip() for line in status.splitlines() if "alarm" in line.lower() or "Exception" in line]

    def count_heap_errors(self):
        """Returns the number of OutOfMemoryError messages in the log of each worker."""
        counts = []
        for path in sorted(glob.glob(os.path.join(self.cluster_directory, "logs", "worker-*.log"))):
            with open(path, errors="replace") as file:
                counts.append(file.read().count("OutOfMemoryError"))
        return counts

    def wait_for_rows_or_crash(self, sink, timeout):
        """Returns the rows of `sink` once it has any, two workers have run out of memory, or `timeout` seconds have passed."""
        previous_counts, deadline = self.count_heap_errors(), time.time() + timeout
        while True:
            rows = self.wait_for_rows(sink, 1, timeout=5)
            crash_count = sum(count > previous for count, previous in zip(self.count_heap_errors(), previous_counts))
            if rows or crash_count >= 2 or time.time() > deadline:
                return rows

    def close(self):
        if self.is_started:
            self.run_command("cluster", "stop", is_checked=False)
        shutil.rmtree(self.directory, ignore_errors=True)


def run_check(check_promise):
    """Calls `check_promise(cluster, is_control)`; exits with 0 if it returns true, 1 if false, and 2 if it throws."""
    cluster = Cluster()
    try:
        status = 0 if check_promise(cluster, os.environ.get("CONTROL") == "1") else 1
    except Exception:
        traceback.print_exc()
        status = 2
    finally:
        cluster.close()
    print(["PASS", "FAIL", "HARNESS ERROR"][status])
    sys.exit(status)
