# A gateway ran a fenced request again

Case: fenced-http-request-is-executed-again, from an independent, model-run test of the clients.

A request waited in a paused gateway. Its client opened the name elsewhere, learnt that the events were unsaved, and sent them under
new numbers. The first gateway then took the fencing for that of an idle session, opened a new one, and saved an event twice.

A request now runs again only if the fencing shows within 2 s of its start, as it does for a session that was fenced before. Otherwise
it gets 503, which costs a repetition. Never running it again would fail every client that alternates between gateways.

The test is `GatewayLimitsTest.doesNotRepeatARequestThatWasFencedWhileItWaited`.

## A request that is delayed before it starts

That only narrowed the race (`delayed-http-request-takes-effect`). The wrong guess was that such a request looks like a new one unless the API has a session token.
A client sends a request after the gateway's handshake, and after the previous answer on that connection. `ConnectionTimes` records that time, and no delay in the network or the gateway changes it.

The leader notes when a name is opened by anything but a gateway's `POST`, and returns the age of that opening with the log's last writer. A new leader returns the age of its term. The gateway refuses a
request that may be older, before it fences anything. A later opening changes the last writer, so the gateway's opening fails, or it fences the gateway's session. Only durations cross machines.

| Option | Why it was not built |
|---|---|
| A session token | Existing clients would not send it |
| Saving nothing of a request with a conflict | The delayed request may arrive before the successor's first one |
| Counting a `POST` at another gateway as an opening | Clients that alternate between gateways would get 503 at each change |

**Cost.** A connection that was idle during an opening gets one 503; so does one that needs a new session after an election. `JoinSource` and `LogDescription` have a new component.
A request that the client itself sends after the opening, or pipelines behind another, is a new request.

**Tests.** `GatewayLimitsTest.refusesRequestsThatWereSentBeforeTheNameWasOpenedElsewhere` and `.refusesARequestThatWasSentBeforeAPutAtTheSameGateway`.

`GatewayTest.savesARetryOnceAtAnyGatewayAndAfterAKill` had required that a request on a connection that was idle during a `GET` is saved. No gateway can tell that request from a delayed one. The test now requires the 503, and the same counts for the repetition.
