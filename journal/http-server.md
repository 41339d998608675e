# The HTTP server

**Problem.** The JDK's server closed idle connections beyond 200 without notice, never closed a stalled handshake or header, and reported no disconnect.
A timer interrupted threads to end transfers, and a table of 16,384 addresses stood in for the state of a connection.

**Design.** Netty's codec parses and encrypts on up to four I/O threads. One virtual thread serves each connection, and the socket is read only when that thread asks, so the blocking endpoints and their memory pools are unchanged.
One timeout of 75 s covers idleness, the handshake and the headers. A long poll ends when its client disconnects.

| Rejected | Why |
|---|---|
| Jetty | Every node serves `/health`, and has loaded Netty already. Jetty was not measured |
| `HttpObjectAggregator` | It would buffer 16 MiB for each connection before any memory is reserved |
| Deleting `FailFastSemaphore`, `LeaderProbe` and `SinkOutages` too | They were written for abandoned requests, but clients that stay connected during an outage take the same permits |

**Cost.** A client that shuts down its sending side before the answer counts as disconnected.

**Tests.** `HttpServerTest`; the tests of the gateway are unchanged.
