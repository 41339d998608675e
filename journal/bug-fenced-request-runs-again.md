# A gateway ran a fenced request again

Case: fenced-http-request-is-executed-again, from an independent, model-run test of the clients.

A request waited in a paused gateway. Its client opened the name elsewhere, learnt that the events were unsaved, and sent them under
new numbers. The first gateway then took the fencing for that of an idle session, opened a new one, and saved an event twice.

A request now runs again only if the fencing shows within 2 s of its start, as it does for a session that was fenced before. Otherwise
it gets 503, which costs a repetition. Never running it again would fail every client that alternates between gateways.

This narrows the race and does not end it. A request that is delayed before it starts, or while it opens a session, looks like a new
one, since the HTTP API has no session token. A client that repeats an unanswered request unchanged is safe in every case.

The test is `GatewayLimitsTest.doesNotRepeatARequestThatWasFencedWhileItWaited`.

**Still open,** with an expected failure in `system-tests/known-bugs`: `delayed-http-request-takes-effect`.
