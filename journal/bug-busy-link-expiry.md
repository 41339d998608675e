# Live producers expired behind a saturated link

Case: `busy-link-expires-live-producers`. Found by an independent, model-run test.

**Symptom.** A client with 20 producers saturated a link of 50 Mbit/s, and one of three servers died. About 20 s later, producers expired.

**Cause.** Heartbeats and the calls for a roll waited behind up to 8 MiB of events on each connection. The leader recovered the logs whose rolls were overdue, and a recovered log has no contact with its writer.

**Fix.** The [send window](send-window.md) keeps each connection's queue below about half a second. It needs feature level 5.

**Test.** `ProducerOverloadTest.logsRollBehindSaturatedLinksWithoutRecovery`. Without the window, a producer waits for 15 s there.

**A consumer's first chunk.** The changed timing exposed a race in `SlowConsumerLinkTest`: a chunk that began to arrive after the poll had been answered did not count as a transfer, so the consumer left its server and downloaded the window twice.
`FeedSession` now also watches the connection until the first chunk has arrived.
