# Losing an ingest replica while another lags

Suspected in [acknowledgement-stalls.md](acknowledgement-stalls.md).

**Refuted as a stall of unbounded length.** A replica acknowledges nothing until it has fetched its gap. But the writer rolls once the lost node counts as down, and the new segment starts
behind the gap. In a simulation in which no fetch ever succeeds, acknowledgements resume within 5.5 s under an administrator's credential.

Under a producer's credential they waited for the fetch, which was a cost of [distrusting its end offset](bug-false-offsets.md). Let A hold an entry beyond the writer's end, B lag, and C be dead.
A faulty writer may have told C alone that the entry is committed, and C may have served it; A and B could not tell. So the roll had to keep the entry, and to copy it to B.

**Fix.** With the [second round of the comparison](bug-differing-entries.md#the-second-round), C has served nothing beyond the compared offsets of A and B. The entries below the greater one are durable on two replicas.
If it reaches the writer's end, and C has been silent for 200 ms, the recovery ends the segment there without a copy. A replica syncs that offset before it reports it.

**After a restart.** That rule at first needed two replicas that had not restarted, because a compared offset is not synced before it is used. A restarted replica
has compared at most its tail, so the rule now also applies if that tail does not exceed the end. This covers a restart of the lagging replica.

**Open.** They still wait for the copy if A has restarted with entries beyond its stored compared offset, or if C's acknowledgement of an entry has reached the writer but its hash has not reached A.
Only the writer then vouches for a second copy. Two options were rejected. Ending at A's tail would acknowledge entries that have one copy. Syncing each compared offset
adds an fsync to every delivery, and still misses the entries that were acknowledged just before the crash.
Without a controller leader, or if only the writer has lost the replica, they do wait for the fetch. The one stall of 30 s that was seen earlier remains unexplained.

**Since** the [third round](bug-differing-entries.md#the-third-round-the-log-waits), the rule again needs two replicas that have not restarted. Otherwise the log waits for the dead one, on purpose.

**Since** the [vote memory](vote-memory.md), a replica whose process has restarted counts again. The log waits only after a reboot of its machine (`restricted-producer-stops-after-reboot`).

**Test.** `LaggingReplicaTest`.
