"""Performs the adapter's producer operations, and sink reads, over the HTTP gateway."""

import http.client
import json
import ssl
import time
from concurrent.futures import Future
from datetime import datetime
from pathlib import Path
from urllib.parse import urlencode, urlsplit

from model import CLOSED, KEY_COUNT, OPEN, Event, Json

REQUEST_TIMEOUT_SECONDS = 45
RETRY_DELAY_SECONDS = 0.2


def parse_time(text: str) -> int:
    if text in ("start", "end"):
        return OPEN if text == "start" else CLOSED
    return round(datetime.fromisoformat(text).timestamp() * 1000)


class Gateway:
    """Repeats each request unchanged until it has a definite answer, as docs/gateway.md prescribes."""

    def __init__(self, url: str, credential_directory: Path, credential: str = "admin.pem") -> None:
        self._address = urlsplit(url).netloc
        self._context = ssl.create_default_context(cafile=credential_directory / "ca.pem")
        self._context.load_cert_chain(credential_directory / credential)
        self._producer_paths: dict[int, str] = {}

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
                if b'"rejected"' in content or (response.status != 503 and b"PRODUCER_FENCED" not in content):
                    return content, response
            except (OSError, http.client.HTTPException):
                pass
            finally:
                connection.close()
            time.sleep(RETRY_DELAY_SECONDS)

    def _call_producer(self, request: Json) -> Json:
        if request["operation"] == "open":
            path = f"/v1/sources/{request['source']}/producers/{request['producer']}"
            self._producer_paths[request["handle"]] = path
            progress = json.loads(self._send_request("PUT", path)[0])
            sealed_times = [parse_time(progress["sealed_before"])] * KEY_COUNT
            return {"last_saved": progress["next_sequence"] - 1, "sealed_times": sealed_times}
        path = self._producer_paths[request["handle"]]
        if request["operation"] == "send":
            first = request["first_sequence"]
            body = "\n".join(json.dumps(dict(zip(Event._fields, row, strict=False))) for row in request["rows"])
            outcome = json.loads(self._send_request("POST", f"{path}/events?first_sequence={first}", body)[0])
            return {"refusals": [[first + row["line"] - 1, row["code"]] for row in outcome["rejected"]]}
        if request["operation"] == "seal":
            before = "end" if request["before"] == CLOSED else request["before"]
            self._send_request("POST", f"{path}/seal", json.dumps({"before": before}))
        return {}

    def _send_request(self, method: str, path: str, body: str | None = None) -> tuple[bytes, http.client.HTTPResponse]:
        content, response = self.send_until_answered(method, path, body)
        if response.status != 200 and b'"rejected"' not in content:
            raise RuntimeError(f"{method} {path} returned {response.status}: {content!r}")
        return content, response
