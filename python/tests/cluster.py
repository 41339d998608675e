"""Real clusters for the tests. $SEALFLOW_COMMAND replaces bin/sealflow."""

import contextlib
import os
import shlex
import socket
import subprocess
import tempfile
import threading
import time
import unittest
from pathlib import Path
from urllib.parse import urlsplit

import sealflow

DEFAULT_COMMAND = shlex.quote(str(Path(__file__).resolve().parents[2] / "bin/sealflow"))
TIMEOUT_SECONDS = 120


class ClusterTestCase(unittest.TestCase):
    """Deploys PIPELINE on a cluster with two gateways, once for each class."""

    PIPELINE = ""

    @classmethod
    def setUpClass(cls):
        cls.directory = Path(cls.enterClassContext(tempfile.TemporaryDirectory()))
        cls.addClassCleanup(cls.run_command, "cluster", "stop")
        cls.run_command("cluster", "start", "--controllers=1", "--gateways=2", "--setting=memory=512MiB")
        (cls.directory / "pipeline.yaml").write_text(cls.PIPELINE)
        cls.run_command("deploy", cls.directory / "pipeline.yaml")
        cls.urls = cls.run_command("cluster", "url").split()

    @classmethod
    def run_command(cls, *arguments):
        command = shlex.split(os.environ.get("SEALFLOW_COMMAND", DEFAULT_COMMAND)) + list(arguments)
        environment = dict(os.environ, SEALFLOW_CLUSTER=str(cls.directory))
        return subprocess.run(command, env=environment, check=True, text=True, stdout=subprocess.PIPE).stdout

    def connect(self, urls=None, **options):
        credentials = self.directory / "credentials"
        defaults = {"credential_file": credentials / "admin.pem", "ca_file": credentials / "ca.pem"}
        return self.enterContext(sealflow.Client(urls or self.urls, **defaults | options))

    def start_proxy(self, url):
        return self.enterContext(contextlib.closing(FaultyProxy(url)))

    def read_records(self, consumer, record_count):
        """Returns at least record_count records, and any further ones that the sink holds."""
        records, deadline = [], time.monotonic() + TIMEOUT_SECONDS
        while len(records) < record_count:
            self.assertLess(time.monotonic(), deadline, f"only {len(records)} of {record_count} records have arrived")
            records += consumer.poll(1)
        return records + consumer.poll(0.3)

    @contextlib.contextmanager
    def assert_error_code(self, expected_code):
        with self.assertRaises(sealflow.SealflowError) as context:
            yield context
        self.assertEqual(context.exception.code, expected_code, context.exception)


class FaultyProxy:
    """Forwards TCP connections to a gateway. While is_failing is set, it closes each instead of forwarding the gateway's bytes."""

    def __init__(self, url):
        self.is_failing = False
        self._target = (urlsplit(url).hostname, urlsplit(url).port)
        self._listener = socket.create_server(("127.0.0.1", 0))
        self.url = f"https://127.0.0.1:{self._listener.getsockname()[1]}"
        threading.Thread(target=self._accept_connections, daemon=True).start()

    def close(self):
        self._listener.close()

    def _accept_connections(self):
        with contextlib.suppress(OSError):
            while True:
                client, _ = self._listener.accept()
                gateway = socket.create_connection(self._target)
                threading.Thread(target=self._copy_bytes, args=(client, gateway, False), daemon=True).start()
                threading.Thread(target=self._copy_bytes, args=(gateway, client, True), daemon=True).start()

    def _copy_bytes(self, source, target, is_response):
        with source, contextlib.suppress(OSError):
            while (data := source.recv(1 << 16)) and not (is_response and self.is_failing):
                target.sendall(data)
        with contextlib.suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)
