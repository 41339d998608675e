# A steady partition never ended a vote by the clock

Found while explaining [the open windows after a restart](bug-kafka-restart-forgets-event-time.md): two imports in a row had caught up with a feed of 400 records/s for each partition, and had ended no vote.

**Cause.** The clock ends a vote only while no record waits, and the import tested that directly after a poll. A poll waits up to 200 ms for records, so with five a second in each partition the test never held.
A jump then counted only after 4,096 records, up to 14 minutes, instead of the documented 30 s at most.

**Fix.** The test follows the outcomes of a slice. It asks Kafka for the end offset only if the vote has expired and no backlog is known.
Using the lag of the last fetch without that request was rejected: after a slice has waited for credit, the successors of an outlier may be waiting unseen.

**The first fix worked only with Kafka's mock consumer**, as an independent model-run test showed. A broker answers a connection's requests in order, and the consumer had already sent its next fetch, so the end offset arrived together with the next record. A second consumer now asks for it.

**Cost.** One more connection to each broker. Outliers that keep arriving for 30 s now count on such a feed too, as they do for other senders.

**Tests.** `ImportSchedulerTest.jumpCountsAfterTheTimeoutIfEachPollHasRecordsAndNoneWaits`, and with a real broker `KafkaImportSealTest.jumpOfASteadyFeedCountsByTheClock`.
