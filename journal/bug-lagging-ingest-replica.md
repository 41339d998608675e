# Losing an ingest replica while another lags

Suspected in [acknowledgement-stalls.md](acknowledgement-stalls.md). Case: `KB13`.

**Refuted as a stall of unbounded length.** A replica acknowledges nothing until it has fetched its gap. But the writer rolls once the lost node counts as down, and the new segment starts
behind the gap. In a simulation in which no fetch ever succeeds, acknowledgements resume within 5.5 s under an administrator's credential, and under a producer's.

Without a controller leader, or if only the writer has lost the replica, they do wait for the fetch. The one stall of 30 s that was seen earlier remains unexplained.

**Test.** `LaggingReplicaTest`.
