# Session tokens

**Problem.** Two wrong results came from facts that nothing stored. A gateway guessed whether a request preceded an opening, from its connection's last write, the ages of openings
in the leader's memory, a limit of 2 s and a pause detector ([the three attempts](bug-fenced-request-runs-again.md)). And a session kept the [seal window of its opening](bug-stale-seal-window.md), which delayed admission only partly hid.

**Design.** An opening stores a token in the transaction that admits its writer: the name's epoch, a nonce and the source's version. A gateway starts a session for a `POST` only if the request has that token,
or if neither has one. An opening that follows the check changes the log's last writer, so the gateway's own opening fails and is checked again. A commit precedes each refusal, because a deposed leader would refuse a valid token.

| Question | Chosen | Rejected |
|---|---|---|
| What is the epoch? | A counter for each name, in a record of its own | The log's epoch rises at each recovery, and the log passes to other names. The writer id changes whenever a client changes gateways |
| Does a Java opening make tokens mandatory? | Yes | Otherwise a delayed `POST` without a token could fence it, which the previous release excluded |
| May a connection imply the token of its `PUT`? | No | It would keep some programs working until their first reconnection, and is wrong behind a proxy that shares connections |
| What is the source's version? | A checksum of its seal window | The pipeline's version would end every session at every replacement |
| How does an outdated session end? | The source's logs close in the last phase of the replacement, and the activation waits for that | Fencing after the activation leaves replicas that are cut off from the leader accepting marks. Adopting the new window would resend marks that are already rounded |
| How does a `GET` learn the position? | The leader asks the replicas. Two intact tails bound what was acknowledged, and it waits until one has committed that much | The periodic reports lag by 50 ms, so a client would not read its own write. A tail alone may hold entries that a recovery discards |
| A delayed `PUT` | It fences, with an explicit error, unless the client passes `previous_epoch` | The pause detector caught only delays inside the gateway |

**Reused numbers.** A `GET` no longer fences, so an unanswered request and a renumbered one can arrive in either order. The second saves its new numbers only if its lines under the used ones are confirmed as the saved events.
The earlier rule looked only for a conflict, and only once. A malformed or blank line under a saved number has no conflict, and hid a double save.

A CSV header may lie on a used number, since clients number records by their line in a file. A renumbered CSV request used that too: its header hid the saved event, and the same record followed under a new number.
Refusing every such header would break the first kind of client, and storing each request's format misses a renumbered CSV request after a partly saved one. So the new records are compared with the checksum of the event under the header.
A file whose chunk contains a copy of the previous chunk's last row is refused as well. It is the same request, and continuing at `next_sequence` sends it.

**A limit, with its proof.** Client 1 sends `A` = (0: a) and `B` = (1: b), and gets no answer: `A` is lost and `B` is delayed. Its `GET` returns 0. It drops a, and sends `C` = (0: b). Then `B` arrives.
Client 2 has two equal records. Its `GET` returns 0, and it sends (0: b) and (1: b), on two connections. The cluster receives the same bytes in the same order, and must save both of client 2's records. So it saves client 1's record twice.
Only something that differs between requests from before and after the `GET` can separate them, and that is the token of a `PUT`. With one unanswered request, both start at or below the same number and overlap, which the rule above catches.

A guard was built all the same: a request without a token was refused if it held the last saved event under the next number. On real processes it saved client 1's record once, and refused client 2's second record on every retry.
It was withdrawn, because equal records are ordinary input. Requiring a token after a `GET` would let a monitor's `GET` stop a producer, and requiring it always would stop every program without a `PUT`.
`system-tests/known-bugs/renumbered-request-saves-twice` runs both clients, and is expected to fail.

No stored fact helps either. Both clients send the `GET`, so recording it gives the same state. Refusing a `POST` whose connection is older than the `GET` refuses client 2 if it has a connection pool,
and misses client 1 behind a proxy that connects late. The fact that is missing, whether (0: b) and (1: b) are one event, exists only in the client.

**Removal.** A removed name rejoined with its old token, although its Java session would have been fenced. A removal now replaces the token's nonce. Raising the epoch could collide with an opening that has been issued the next one.
A name that was never opened has no token to end, and its `POST` equals that of a new name.

**Cost.** One small record for each opened name, on the controllers only. A session that a `POST` starts needs one call less. A replacement that changes a seal window pauses that source's acknowledgements during its last phase.
Programs that sent a `PUT` must now pass its token.

**Tests.** `SessionTokenTest`, `GatewaySessionTest`, `ChangedSealWindowTest.sessionFromBeforeARuleSwitchCannotSealAfterIt`.
