# Events at a full journal took all write permits of a gateway

It was a model-written lead, which a test on real processes examined.

**Symptom.** With 70 HTTP producers at a full journal, no request was answered before its timeout of 30 s. Seals and subscription commits, which free a journal, need the same 64 permits, and queue behind all retries.

**Cause.** Only the waits for the controllers and for a producer's own earlier request [had a limit](bug-abandoned-requests.md).

**Fix.** At most 56 requests send events. Those behind them get 503 once that queue has not advanced for 5 s.

**Cost.** Eight fewer concurrent requests with events. While 56 are stalled, a producer with credit gets 503 too, where it used to wait behind 64.

**Test.** `GatewayBackpressureTest`.

## Producers without credit starved one with credit

**Symptom.** In `leading-http-producers-starve-lagging-one`, from an independent, model-run test of the client fixes, 119 producers were an hour ahead and filled the journals. The lagging one saved 10 to 15 requests in 100 s.

**Cause.** Each request without credit held its permits for 30 s, and so did its retry.

**Fix.** A request whose session waits for disk space exchanges both permits for a memory reservation (`EventPermits`). Ending such sessions early was rejected, because each retry would open a new one.

**Cost.** Another 16th of the heap. Requests beyond it keep their permits, and large ones keep their share of the memory for decoded records, so a large enough backlog still delays others.

**Test.** `GatewayBackpressureTest.eventsThatWaitForDiskSpaceLeavePermitsToOtherProducers`. The earlier test now needs 177 producers, not 70, to exhaust the permits.

## Large requests without credit

**Symptom.** In `large-http-requests-starve-lagging-producer`, from an independent, model-run test of that fix, the leading requests had 2,000 records. The lagging producer saved 5 to 9 requests in 100 s.

**Cause.** A request without credit kept its memory for 30 s, whoever needed it. So did the bodies, and the permits of requests beyond the 16th.

**Fix.** Once a session has had no credit for 5 s, its request gets 503 if it holds permits, or memory for which another request waits. A request now waits for credit before it passes events to the session, so the refusal keeps the session,
and the retry is refused at once. Only a request that loses its credit while it sends has to end its session.

**Rejected.** Ending the session at each refusal: a new session may append before its first acknowledgement withdraws the credit, so frequent retries would consume the disks' reserve.

**Cost.** Clients without credit upload their requests more often. A request can resume 150 ms after the credit returns.

**Test.** `GatewayBackpressureTest.largeRequestsThatWaitForDiskSpaceLeaveMemoryToOtherProducers`. `.sealsAndCommitsPassEventsThatWaitForDiskSpace` used to wait for the permits to be exhausted, which is no longer certain.
With the same load it now waits for a refusal for disk space, and also requires that a producer with credit saves its events.

An independent, model-run review found that this left the limit of 56 requests without a test. `.commitsPassEventsThatHaveExhaustedTheirPermits` now reaches it while the ingest nodes are down, and requires the refusal and a stored subscription. No test saves a seal in that state.

## A seal behind an abandoned request

**Symptom.** A client gave up a request at a full journal, and sealed. It got 503 until the gateway's timeout of 30 s had ended that request, although a log without credit takes marks.

**Cause.** The requests of one name run one at a time, and the wait for credit ignored the connection.

**Fix.** A request whose client has disconnected stops waiting: at once if it has sent nothing, and otherwise after 5 s without credit, which ends its session.

**Rejected.** Letting any seal end the waiting request. A client that still awaits its events would find them late.

**Cost.** A seal that follows the disconnection within 50 ms, or within those 5 s, can still get 503. A proxy that keeps its connection open hides the client's end.

**Test.** `GatewayBackpressureTest.sealDoesNotWaitForTheTimeoutOfAnAbandonedRequest`.
