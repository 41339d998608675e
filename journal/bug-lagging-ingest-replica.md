# Losing an ingest replica while another lags

Suspected in [acknowledgement-stalls.md](acknowledgement-stalls.md). Case: `KB13`.

**Refuted as a stall of unbounded length.** A replica acknowledges nothing until it has fetched its gap. But the writer rolls once the lost node counts as down, and the new segment starts
behind the gap. In a simulation in which no fetch ever succeeds, acknowledgements resume within 5.5 s under an administrator's credential.

Under a producer's credential they wait for the fetch, which is a cost of [distrusting its end offset](bug-false-offsets.md). The test at first required otherwise, and failed
in the commit that added both. Let A hold an entry beyond the writer's end, B lag, and C be dead. A faulty writer may have told C alone that the entry is committed, and C may have
served it; A and B cannot tell. So the roll must keep the entry, and cannot acknowledge it before B has a copy. The test now requires that, and an acknowledgement within 1 s once fetches succeed.

Without a controller leader, or if only the writer has lost the replica, they do wait for the fetch. The one stall of 30 s that was seen earlier remains unexplained.

**Test.** `LaggingReplicaTest`.
