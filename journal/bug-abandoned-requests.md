# Abandoned requests took all permits of a gateway

**Case.** `abandoned-requests-block-gateway`, from an independent, model-run test of the clients.

**Symptom.** Without controllers, one client repeated a `POST` that needed a session. After 64 repetitions, open producers got no answer.

**Cause.** Each copy held a permit while it waited for its name, and then ran for its own 30 s. The HTTP server does not report closed connections. Requests under 64 different names had the same effect.

**Fix.** At most 32 requests of producers and subscription updates wait for the controllers. Requests that queue behind those, or behind one of their own name, get 503 once that queue has not advanced for 5 s.

**Rejected.** Returning the permit during the wait: the copies would still hold their memory.

**Cost.** Such a request must be repeated, where it used to wait.

**Test.** `GatewayOutageTest`.

**What the first fix missed.** An independent, model-run test of the fix found two more waits that hold a permit. Reads by subscription
(`subscription-reads-block-gateway`) now have a limit of their own. The same limit on `/v1/status` was undone: the status answers without a leader, and is needed most then.

## Large requests

**Symptom.** In `large-abandoned-requests-block-gateway`, large requests without a session held the gateway's memory for 30 s each. Those that waited for the memory took all write permits.

**Fix.** A write holds no permit while it waits for memory. A request with reserved memory first waits for `LeaderProbe`, one shared call that is repeated until a leader answers.
After 5 s without an answer, such a request gets 503 as soon as another needs its memory. `/report` held a read permit for 30 s in the same way, and now has a limit of its own.

**Rejected.** A timeout on the wait for memory would refuse the large requests of open producers too. Opening the session before the body is parsed would let an unreadable body add a member.

**Cost.** Two more controller calls for a large request that opens a session. If the controllers fail just after the probe, that request still holds its memory for 30 s, once.

## Long polls

**Symptom.** In `abandoned-long-polls-block-reads`, from an independent, model-run test of the clients and connectors, a read took 115 s behind 260 long polls whose clients had disconnected.

**Cause and fix.** `wait_ms` started when a poll got its permit, so each 64 polls added 30 s. It now counts from the request's arrival.

**Test.** `GatewayOutageTest.timeInTheQueueCountsTowardTheWaitOfARead`.
