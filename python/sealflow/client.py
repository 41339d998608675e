"""The entry point of the package."""

import os
import ssl
from collections.abc import Sequence
from typing import Self

from sealflow.consumer import Consumer
from sealflow.encoding import create_path
from sealflow.producer import Producer
from sealflow.table import Table
from sealflow.transport import Transport


class Client:
    """The connections to the gateways of one cluster. Thread-safe."""

    def __init__(
        self,
        urls: str | Sequence[str],
        *,
        credential_file: str | os.PathLike[str],
        ca_file: str | os.PathLike[str],
        timeout_seconds: float = 120,
        attempt_timeout_seconds: float = 10,
    ) -> None:
        """A request is repeated for timeout_seconds, at the next of urls if a gateway fails or is silent for attempt_timeout_seconds."""
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.minimum_version = ssl.TLSVersion.TLSv1_3
        # After the revocation of a node credential, ca_file holds intermediate issuers instead of the authority.
        context.verify_flags |= ssl.VERIFY_X509_PARTIAL_CHAIN
        context.load_verify_locations(ca_file)
        context.load_cert_chain(credential_file)
        self._transport = Transport([urls] if isinstance(urls, str) else urls, context, timeout_seconds, attempt_timeout_seconds)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def open_producer(self, source: str, name: str) -> Producer:
        """Adds name to the producer set of source, and fences its earlier sessions."""
        return Producer(self._transport, source, name)

    def open_consumer(self, sink: str, *, cursor: str | None = None, subscription: str | None = None) -> Consumer:
        """Starts after cursor, else after the last commit of subscription, which is created if absent, else at the oldest record."""
        return Consumer(self._transport, sink, cursor, subscription)

    def open_table(self, sink: str, *, cursor: str | None = None) -> Table:
        """Returns the table of a sink with a key. No answer is older than cursor, which is that of a table or a consumer."""
        return Table(self._transport, sink, cursor)

    def delete_subscription(self, sink: str, subscription: str) -> None:
        self._transport.send_request("DELETE", create_path("sinks", sink, "subscriptions", subscription))

    def close(self) -> None:
        """Closes the idle connections. It seals nothing, and producers stay members."""
        self._transport.close()
