"""Runs ClientAdapter.java as a child process, which the audit can pause and kill."""

import contextlib
import itertools
import json
import subprocess
import threading
from concurrent.futures import Future
from pathlib import Path

from model import Json

PROCESS_ENDED: Json = {"error": "PROCESS_ENDED"}


class Adapter:
    """One client process. A call after its exit starts a successor process."""

    def __init__(self, command: list[str], log_file: Path) -> None:
        self._command = command
        self._log = log_file.open("a")
        self._lock = threading.Lock()
        self._request_ids = itertools.count()
        self._is_stopped = False
        self.upgrade_count = 0
        self._start_process()

    def start_call(self, request: Json) -> Future[Json]:
        result: Future[Json] = Future()
        with self._lock:
            if self._process.poll() is not None and not self._is_stopped:
                self._start_process()
            assert self._process.stdin
            request_id = next(self._request_ids)
            self._pending[request_id] = result
            with contextlib.suppress(BrokenPipeError):
                self._process.stdin.write(json.dumps({"id": request_id, **request}).encode() + b"\n")
                self._process.stdin.flush()
        return result

    def send_signal(self, signal_number: int) -> None:
        self._process.send_signal(signal_number)

    def upgrade_process(self, command: list[str]) -> None:
        """Kills the process. Its successors run command."""
        with self._lock:
            self._command = command
            self.upgrade_count += 1
            self._process.kill()
            self._process.wait()

    def stop_process(self) -> None:
        """Kills the process and starts no successor."""
        self._is_stopped = True
        self._process.kill()

    def _start_process(self) -> None:
        self._process = subprocess.Popen(self._command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=self._log)
        self._pending: dict[int, Future[Json]] = {}
        threading.Thread(target=self._read_results, args=(self._process, self._pending), daemon=True).start()

    def _read_results(self, process: "subprocess.Popen[bytes]", pending: dict[int, Future[Json]]) -> None:
        assert process.stdout
        for line in process.stdout:
            if line.endswith(b"\n"):
                response = json.loads(line)
                pending.pop(response["id"]).set_result(response["result"])
        process.wait()
        with self._lock:
            for result in pending.values():
                result.set_result(PROCESS_ENDED)
