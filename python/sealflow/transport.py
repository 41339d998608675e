"""HTTPS requests with retries and failover between gateways."""

import json
import random
import ssl
import threading
import time
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from http.client import HTTPException, HTTPMessage, HTTPSConnection
from typing import Any
from urllib.parse import urlencode, urlsplit

from sealflow.errors import SealflowError, UnavailableError

MIN_BACKOFF_SECONDS = 0.01
MAX_BACKOFF_SECONDS = 1.0
# The longest wait_ms that a gateway accepts.
MAX_WAIT_SECONDS = 30.0


@dataclass(frozen=True)
class Response:
    headers: HTTPMessage
    body: bytes

    def parse_json(self) -> Any:
        return json.loads(self.body)


class Transport:
    """Repeats each request unchanged until a gateway gives a final answer. Thread-safe."""

    def __init__(self, urls: Sequence[str], context: ssl.SSLContext, timeout_seconds: float, attempt_timeout_seconds: float) -> None:
        if not urls or any(urlsplit(url).scheme != "https" or urlsplit(url).path.strip("/") for url in urls):
            raise ValueError(f"urls must hold at least one URL of the form https://HOST:PORT, but is {urls!r}")
        self.timeout_seconds = timeout_seconds
        self._attempt_timeout_seconds = attempt_timeout_seconds
        self._addresses = [urlsplit(url).netloc for url in urls]
        self._context = context
        self._lock = threading.Lock()
        # All requests use one gateway until it fails, because a producer's session has to be opened again at another.
        self._gateway_index = 0
        self._idle_connections: list[HTTPSConnection] = []

    def send_request(
        self, method: str, path: str, query: Mapping[str, object] | None = None, body: bytes | None = None, wait_seconds: float = 0
    ) -> Response:
        """Returns a successful response, or one that lists rejected records.

        Parameters in query whose value is None are omitted. wait_seconds is the time for which the gateway may hold the request.
        """
        parameters = urlencode({name: value for name, value in (query or {}).items() if value is not None})
        target = f"{path}?{parameters}" if parameters else path
        deadline = time.monotonic() + wait_seconds + self.timeout_seconds
        backoff_seconds = MIN_BACKOFF_SECONDS
        while True:
            gateway_index, connection = self._acquire_connection()
            timeout_seconds = min(wait_seconds + self._attempt_timeout_seconds, deadline - time.monotonic())
            try:
                status, response = _run_exchange(connection, method, target, body, max(timeout_seconds, MIN_BACKOFF_SECONDS))
            except (OSError, HTTPException) as error:
                connection.close()
                if _is_certificate_failure(error):
                    raise SealflowError("TLS_FAILED", f"{connection.host}:{connection.port}: {error}") from error
                failure = SealflowError("UNAVAILABLE", f"{connection.host}:{connection.port}: {error!r}")
            else:
                self._release_connection(gateway_index, connection)
                refusal = _find_refusal(status, response)
                if refusal is None:
                    return response
                if status < 500:
                    raise refusal
                failure = refusal
            self._change_gateway(gateway_index)
            if time.monotonic() + backoff_seconds >= deadline:
                raise UnavailableError(failure.code, f"{method} {path} has failed for {self.timeout_seconds} s: {failure.message}")
            time.sleep(backoff_seconds * random.uniform(0.5, 1))
            backoff_seconds = min(2 * backoff_seconds, MAX_BACKOFF_SECONDS)

    def close(self) -> None:
        with self._lock:
            self._close_idle_connections()

    def _acquire_connection(self) -> tuple[int, HTTPSConnection]:
        with self._lock:
            if self._idle_connections:
                return self._gateway_index, self._idle_connections.pop()
            return self._gateway_index, HTTPSConnection(self._addresses[self._gateway_index], context=self._context)

    def _release_connection(self, gateway_index: int, connection: HTTPSConnection) -> None:
        with self._lock:
            if gateway_index == self._gateway_index:
                self._idle_connections.append(connection)
            else:
                connection.close()

    def _change_gateway(self, failed_index: int) -> None:
        with self._lock:
            if failed_index == self._gateway_index:
                self._gateway_index = (failed_index + 1) % len(self._addresses)
                self._close_idle_connections()

    def _close_idle_connections(self) -> None:
        while self._idle_connections:
            self._idle_connections.pop().close()


def _run_exchange(
    connection: HTTPSConnection, method: str, target: str, body: bytes | None, timeout_seconds: float
) -> tuple[int, Response]:
    connection.timeout = timeout_seconds
    if connection.sock is not None:
        connection.sock.settimeout(timeout_seconds)
    connection.request(method, target, body)
    response = connection.getresponse()
    return response.status, Response(response.headers, response.read())


def _is_certificate_failure(error: Exception) -> bool:
    """Returns whether either end has refused the other's certificate, which no retry changes."""
    reason = str(getattr(error, "reason", ""))
    return isinstance(error, ssl.SSLError) and ("CERTIFICATE" in reason or "UNKNOWN_CA" in reason)


def _find_refusal(status: int, response: Response) -> SealflowError | None:
    if status == 200:
        return None
    if response.headers.get_content_type() != "application/json":
        return SealflowError(f"HTTP_{status}", response.body.decode(errors="replace").strip())
    answer = response.parse_json()
    return None if "rejected" in answer else SealflowError(answer["code"], answer["message"])
