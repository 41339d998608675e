# The HTTP server

**Problem.** The JDK's server closed idle connections beyond 200 without notice, never closed a stalled handshake or header, and reported no disconnect.
A timer interrupted threads to end transfers, and a table of 16,384 addresses stood in for the state of a connection.

**Design.** Netty's codec parses and encrypts on up to four I/O threads. One virtual thread serves each connection, and the socket is read only while that thread's queue has room, so the blocking endpoints and their memory pools are unchanged.
One timeout of 75 s covers idleness, the handshake and the headers. A long poll ends when its client disconnects.

| Rejected | Why |
|---|---|
| Jetty | Every node serves `/health`, and has loaded Netty already. Jetty was not measured |
| `HttpObjectAggregator` | It would buffer 16 MiB for each connection before any memory is reserved |
| Deleting `FailFastSemaphore`, `LeaderProbe` and `SinkOutages` too | They were written for abandoned requests, but clients that stay connected during an outage take the same permits |

**Speed.** The first version was slower than the JDK's server. Both ran at once and were measured alternately, five rounds each, on 32 cores with a load average of 25 to 48. The client was Python's `http.client` on one connection, and the path had no endpoint.
Each cell is the range of the last three rounds' medians, with the gateway's CPU time for a request in parentheses.

| Milliseconds | `25aab069` | First version | `25aab069` | Now |
|---|---|---|---|---|
| `GET` | 0.22–0.27 (0.16–0.24) | 0.30–0.40 (0.27–0.34) | 0.29–0.34 (0.26–0.30) | 0.28–0.31 (0.19–0.23) |
| `GET`, six clients | 0.25–0.29 (0.10–0.11) | 0.33–0.38 (0.16) | 0.22–0.23 (0.10) | 0.28–0.30 (0.10–0.11) |
| `POST` of 8 MiB | 8.9–10.0 (8.5–10.2) | 16.3–22.1 (21–22) | 9.6–10.2 (10.7–11.3) | 11.5–14.5 (19–22) |
| `/health` | 0.24–0.29 (0.18–0.23) | 0.27–0.37 (0.32–0.41) | 0.25–0.31 (0.21–0.24) | 0.28–0.43 (0.25–0.34) |

Three changes were measured only together. The socket is read up to a bound instead of on each demand, which had cost two thread switches for each part. A small response is one write that nobody awaits.
And a session remembers its principal and its acceptance until the revocations change; each part of a body had parsed the certificate's name again.

An upload still takes twice the CPU time of the JDK's server, for a cause that was not profiled. One run of single-key lookups, with 48 connections in a closed loop at a load average above 40, gave 16,000 to 26,000 a second at about 90 µs of the gateway's CPU time each.
Its two I/O threads were the busiest, at 58% each. The checks of the credential were under 3% of the Java samples.

**Cost.** A client that shuts down its sending side before the answer counts as disconnected.

**Tests.** `HttpServerTest`; the tests of the gateway are unchanged.
