# A gateway ran a fenced request again

[Session tokens](session-tokens.md) have since replaced all of these fixes and their tests.

Case: fenced-http-request-is-executed-again, from an independent, model-run test of the clients.

A request waited in a paused gateway. Its client opened the name elsewhere, learnt that the events were unsaved, and sent them under
new numbers. The first gateway then took the fencing for that of an idle session, opened a new one, and saved an event twice.

A request now runs again only if the fencing shows within 2 s of its start, as it does for a session that was fenced before. Otherwise
it gets 503, which costs a repetition. Never running it again would fail every client that alternates between gateways.

The test is `GatewayLimitsTest.doesNotRepeatARequestThatWasFencedWhileItWaited`.

## A request that is delayed before it starts

That only narrowed the race (`delayed-http-request-takes-effect`). The wrong guess was that such a request looks like a new one unless the API has a session token.
A client sends a request after the gateway's handshake, and after the previous answer on that connection. `ConnectionTimes` records that time, and no delay in the network or the gateway changes it.

The leader notes when a name is opened by anything but a gateway's `POST` or `GET`, and returns the age of that opening with the log's last writer. A new leader returns the age of its term. The gateway refuses a
request that may be older, before it fences anything. A later opening changes the last writer, so the gateway's opening fails, or it fences the gateway's session. Only durations cross machines.

| Option | Why it was not built |
|---|---|
| A session token | Existing clients would not send it |
| Saving nothing of a request with a conflict | The delayed request may arrive before the successor's first one |
| Counting a `POST` at another gateway as an opening | Clients that alternate between gateways would get 503 at each change |

**Cost.** A connection that was idle during an opening gets one 503; so does one that needs a new session after an election. `JoinSource` and `LogDescription` have a new component.
A request that the client itself sends after the opening, or pipelines behind another, is a new request.

**Tests.** `GatewayLimitsTest.refusesRequestsThatWereSentBeforeTheNameWasOpenedElsewhere` and `.refusesARequestThatWasSentBeforeAPutAtTheSameGateway`.

**What failed.** A `GET` at first counted as an opening too. That refused plain use: `GatewayTest` and the case `seal-returns-stale-next-sequence` both send a `GET` and then a `POST` on another, idle connection, which no gateway
can tell from a request that the network has delayed. A `GET`, or a `POST` at another gateway, now excludes only a request that has been in the gateway for 2 s, or whose connection was idle during a pause of 0.5 s
(`.refusesARequestThatAPauseMayHaveDelayedBeyondAGet`). A client that renumbers must send a `PUT`.

**What the fix missed.** An independent, model-run test found that a refused request had already joined the producer set (`refused-delayed-request-rejoins-producer`), and that a delayed `PUT` fenced a successor (`delayed-put-fences-successor`). The gateway now also asks for the ages before it joins, which costs one round trip for each session. A `PUT` or `GET` is refused only if the gateway has delayed it; one that the network delays still fences, with an explicit error and no loss. The tests are `.refusesADelayedRequestWithoutAddingItsProducerAgain` and `.refusesAPutThatAPauseMayHaveDelayedBeyondAnOpening`.

The 2 s at first included the upload, so a monitor that sent `GET`s starved a slow client (`periodic-get-starves-slow-upload`). They now start at the end of the body (`.savesASlowUploadThatAGetHasOvertaken`).

**Still open:** `delayed-request-survives-get`. A second attempt again made a `GET` an opening. That case passed, and `seal-returns-stale-next-sequence` ended at a 503. Both send a `POST`, a `GET` on another connection, and a `POST` on the first, and
they demand opposite answers. They differ only in when the client wrote the last request. HTTP/1.1 and TLS carry no such time, and a waiting client answers no challenge, so no gateway satisfies both for existing clients.
The attempt also lets periodic `GET`s starve a slow upload. It was undone, because it harms clients that follow the manual, while the bug needs one that renumbers an unanswered request, which every release has told it to repeat unchanged.

**A third attempt removed the silent duplicate.** If the renumbered events arrived first, the delayed request saved its last records again, and only its unread answer had the conflict. The gateway now first compares the used numbers of a request that may
precede a `GET`, and on a conflict saves none of it. That costs a second comparison of such a retry, and one 503 before the 409. If the delayed request arrives first, it is still saved, and the client's next request gets `SEQUENCE_CONFLICT`.
The test is `DelayedRequestTest.requestThatRenumberedEventsHaveOvertakenSavesNothing`.

## Why a `GET` cannot fence the network

Let a connection be idle from t0, a `GET` on another one be answered at t1, and a `POST` arrive on the first at t2. In run A the client wrote it before t1, and in run B after t1.
The gateways receive the same bytes at the same times, so they save it in both runs or in neither. The `GET` cannot wait for it, because at t1 a third run, in which it is never sent, looks the same.

A `GET` that fences must therefore refuse every `POST` whose connection was last written before it. If a monitor's `GET`s are more frequent than one round trip and upload of the producer,
that is every attempt, and the producer never saves an event although nothing fails. Monitor and producer may share a credential, so their `GET`s cannot be told apart either.
Fencing thus needs a request that states that intent, which is `PUT`.
