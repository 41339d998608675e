"""Performs the adapter's producer operations, and sink reads, over the HTTP gateway."""

import http.client
import json
import ssl
import time
from concurrent.futures import Future
from datetime import UTC, datetime, timedelta
from pathlib import Path
from urllib.parse import urlencode, urlsplit

from model import CLOSED, KEY_COUNT, OPEN, Event, Json

REQUEST_TIMEOUT_SECONDS = 45
RETRY_DELAY_SECONDS = 0.2
POSITION_CHECK_PERIOD = 16
SEAL_ALL = json.dumps({"before": "end"})


def parse_time(text: str) -> int:
    if text in ("start", "end"):
        return OPEN if text == "start" else CLOSED
    return round(datetime.fromisoformat(text).timestamp() * 1000)


def format_event(row: list[object]) -> str:
    """An epoch number holds no fraction of a millisecond, so such a time is written as ISO 8601."""
    record = dict(zip(Event._fields, row, strict=False))
    if isinstance(millis := record.get("time"), float):
        record["time"] = (datetime.fromtimestamp(0, UTC) + timedelta(milliseconds=millis)).isoformat()
    return json.dumps(record)


class Gateway:
    """Repeats each request unchanged until it has a definite answer, as docs/gateway.md prescribes."""

    def __init__(self, url: str, credential_directory: Path, credential: str = "admin.pem") -> None:
        self._address = urlsplit(url).netloc
        self._context = ssl.create_default_context(cafile=credential_directory / "ca.pem")
        self._context.load_cert_chain(credential_directory / credential)
        # By handle, the producer's path and the parameters that name its session.
        self._sessions: dict[int, tuple[str, dict[str, str]]] = {}

    def start_call(self, request: Json) -> Future[Json]:
        result: Future[Json] = Future()
        result.set_result(self._call_producer(request))
        return result

    def read_sink(self, sink: str, cursor: str | None) -> tuple[list[Json], str]:
        query = urlencode({"wait_ms": 500, "limit": 300, **({"cursor": cursor} if cursor else {})})
        body, response = self._send_request("GET", f"/v1/sinks/{sink}?{query}")
        return [json.loads(line) for line in body.splitlines()], response.headers["Sealflow-Cursor"]

    def send_until_answered(
        self, method: str, path: str, body: str | None = None
    ) -> tuple[bytes, http.client.HTTPResponse]:
        """Returns the first response that does not ask for a retry."""
        while True:
            connection = http.client.HTTPSConnection(
                self._address, timeout=REQUEST_TIMEOUT_SECONDS, context=self._context
            )
            try:
                connection.request(method, path, body)
                response = connection.getresponse()
                content = response.read()
                needs_retry = response.status == 503 or b"cluster accept-cursors" in content
                if b'"rejected"' in content or not needs_retry:
                    return content, response
            except (OSError, http.client.HTTPException):
                pass
            finally:
                connection.close()
            time.sleep(RETRY_DELAY_SECONDS)

    def _call_producer(self, request: Json) -> Json:
        if request["operation"] == "open":
            path = f"/v1/sources/{request['source']}/producers/{request['producer']}"
            progress = json.loads(self._send_request("PUT", path)[0])
            # Earlier releases return no token.
            session = {"session": progress["session"]} if "session" in progress else {}
            if session:
                self._check_delayed_requests(path, progress["next_sequence"])
            self._sessions[request["handle"]] = (path, session)
            sealed_times = [parse_time(progress["sealed_before"])] * KEY_COUNT
            return {"last_saved": progress["next_sequence"] - 1, "sealed_times": sealed_times}
        path, session = self._sessions[request["handle"]]
        if request["operation"] == "send":
            first = request["first_sequence"]
            body = "\n".join(format_event(row) for row in request["rows"])
            query = urlencode({"first_sequence": first, **session})
            outcome = json.loads(self._send_request("POST", f"{path}/events?{query}", body)[0])
            if session and not outcome["rejected"] and first % POSITION_CHECK_PERIOD == 0:
                self._check_position(path, outcome["next_sequence"])
            return {"refusals": [[first + row["line"] - 1, row["code"]] for row in outcome["rejected"]]}
        if request["operation"] == "seal":
            before = "end" if request["before"] == CLOSED else request["before"]
            self._send_request("POST", f"{path}/seal?{urlencode(session)}", json.dumps({"before": before}))
        return {}

    def _check_delayed_requests(self, path: str, next_sequence: int) -> None:
        """After an opening, requests of the previous session and those without a token must be refused."""
        previous_sessions = [session for other_path, session in self._sessions.values() if other_path == path][-1:]
        for session in ({}, *previous_sessions):
            content, response = self.send_until_answered("POST", f"{path}/seal?{urlencode(session)}", SEAL_ALL)
            if response.status != 409:
                raise RuntimeError(f"a seal of the outdated session {session} returned {response.status}: {content!r}")
        self._check_position(path, next_sequence)

    def _check_position(self, path: str, min_next_sequence: int) -> None:
        position = json.loads(self._send_request("GET", path)[0])
        if position["next_sequence"] < min_next_sequence:
            raise RuntimeError(f"GET {path} returned {position} after the next_sequence {min_next_sequence}")

    def _send_request(self, method: str, path: str, body: str | None = None) -> tuple[bytes, http.client.HTTPResponse]:
        content, response = self.send_until_answered(method, path, body)
        if response.status != 200 and b'"rejected"' not in content:
            raise RuntimeError(f"{method} {path} returned {response.status}: {content!r}")
        return content, response
