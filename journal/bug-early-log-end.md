# A lagging and an empty replica reported too early an end

A lead from the simulator, reproduced by a directed test.

**Symptom.** Two workers had delivered an entry of a computed log. One fell silent, and the other returned on an empty disk. That one and the lagging third both reported the end before the entry,
so `hasCaughtUp` was true without it. Tables decide their freshness by the same query.

**Cause.** A starting replica counts as recovered once it has reached the stored offsets of its live peers. That rests on its own disk holding the entries for which it has voted.

**Fix.** A replica whose `VoteHistory` is `LOST` reports no end until it has computed those entries again and they are committed. That also covers a spare that replaces a dead worker. It still serves reads.

**Cost.** After the loss of one replica's disk while another is down, and after a restore, `hasCaughtUp` and lookups wait until the shard has processed the input that existed at its start, or all that both peers hold.

**Wrong guess: random faults find it.** A probe that compared each reported end with the delivered entries found nothing in 1,000 seeds of the cluster simulation, and was not kept.
A first directed test passed too, because it also kept the empty replica from copying the lagging one's checkpoint.

**Test.** `ConsumerBoundsTest.doesNotCatchUpAtTheEndOfALaggingAndARestartedReplica`. One of its eight cases failed; written logs were right.

## After a restore

A lead from a model-run review, reproduced by a directed simulation.

**Symptom.** A restore point was captured while all workers had just restarted. After a restore from it, `hasCaughtUp` was true with 4 to 19 of 20 records that had been delivered before the point.

**Cause.** Such a point holds only the entries that were committed again, and a bound of the delivered ones. A restored checkpoint has no file of votes, so its history was `UNVERIFIED`.
All three journals ended at the same early offset, which completed the recovery. `skip-record` rests on the same recovery.

**Fix.** The bound counts like a peer's stored offset. A replica below it reports no end until it has reached it or has processed the input that existed at its start.

| Rejected | Why |
|---|---|
| Report no end below the bound | The bound may include entries that no second replica had, and that a skip removes. The log would never have an end |
| Count every restored replica as `LOST` | A shard that was stopped at a poison record at the restore point could never skip it |

**Wrong guess: any restore shows it.** 30 seeds passed, because an ordinary point holds every committed entry, and a replica recovers up to its journal's end.

**Test.** `RestoredLogEndTest.consumerCatchesUpOnlyAfterAllDeliveredRecords`; 3 of its 12 seeds failed.

## A point without a bound

A lead from reading the previous fix, reproduced by a directed simulation. Reading also gave two further cases, and both reproduced.

| Case | Symptom | Cause |
|---|---|---|
| One voter is silent at a capture, the other has an empty or old disk, and the third replica lags | After the restore, `hasCaughtUp` was true with 1 of 20 records | The two answers gave too low a bound |
| A second restore, from a point that was captured before the first one's entries were computed again | 1 of 2 records | The second point lacked the first one's bound |
| No restore: the voter returns on a snapshot of its last process, and the other voter is silent for 15 s | `hasCaughtUp` without the record | Such a disk is `UNVERIFIED`, not `LOST`, and its recovery ignored a peer that was not live |

**Fix.** An `UNVERIFIED` replica reports no end until it has committed what both peers have stored, or has processed the input that existed at its start.
At a capture, a replica that is still recovering reports the bound that it knows from its peers and the latest restore, or that it knows none. With fewer than two bounds, the point lists the log in `unboundedLogs`,
and its restored replicas start as `LOST`.

**Wrong guess: a spare need not be excluded.** An independent model-run test had the leader replace the silent voter, and the empty spare's end then counted as a peer's. A peer now counts only once its history is not `LOST`
(`StalePlacementTest.doesNotCatchUpAtTheEndOfAnOldDiskAndALaggingReplicaBesideASpare`). By reading, a spare that was down at the deployment, and gets the replica while it registers, is `UNVERIFIED` and still counts.

| Rejected | Why |
|---|---|
| No point until two replicas have a bound | The recovery may need journal space, and truncation waits for the point |
| The greatest offset as the bound | Cursors beyond the point would be accepted, and the bound would delay every later recovery too |
| An end only from `COMPLETE` replicas | A fused shard with a stopped component may never complete, although its other logs have caught up |

**Cost.** A replica that restarts while a peer is down reports no end until it has processed the input that existed at its start. After a restore from a point without a bound, a poison record in that input needs a corrected jar,
because it may have been delivered. Cursors beyond what the answering replicas held are still refused, with the offer of an earlier one. A point of feature level 4 cannot list the logs.

**Tests.** `RestoredLogEndTest.consumerCatchesUpOnlyAfterRecordsThatNoAnsweringReplicaHeld` and `consumerCatchesUpOnlyAfterAllDeliveredRecordsAfterASecondRestore`, whose five cases failed, and the `OLD` disks of `ConsumerBoundsTest`, of which one failed.
