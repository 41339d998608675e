# A delivered record could be skipped while neither voter could report

**Case.** `skip-without-voting-replicas`, left open by [an earlier fix](bug-skip-after-replica-replacement.md).

**Symptom.** Of two replicas that had delivered a record, one was down and the other had lost its disk. The new and the third replica failed on the record, and restarted controllers accepted `skip-record`.

**Cause.** Only workers store a computed log, and the controllers took a missing report for an empty log.

**Fix.** Each entry that a replica's predecessor has voted for is stored on a peer. A replica therefore reports the ends that both peers have had since its start as possibly committed, or an unknown end (`PredecessorVotes`).
A process that was registered before its shard was created has no predecessor. The marker keeps the ends, because a replica votes for nothing beyond a known record. So a restart after the stop, as after a callback that cannot be aborted, loses nothing.

**Failed.** Asking the ingest nodes for the end of an `ARRIVAL` output, in addition to reading it, refused valid skips in `UnorderedSkipTest` and was removed.

**Cost.** If a worker is down, and a second restarts before the poison record arrives, a sealed or ordered stage can skip it only once the first has been started. Two fields in the marker.

**Limits.** By reading, these remain if the leader also lacks the absent voter's report: a disk copy from the time of the stop is restored together with the old limits, after higher ones have delivered the record;
a spare replaces the absent voter before the lost disk is repaired; the stopped replicas cannot read their `ARRIVAL` output.

**Test.** `ReplacedReplicaSkipTest.deliveredRecordCannotBeSkippedIfNoVoterReports`.

**Still open.** A model-run review reproduced the first two limits in simulation, for sealed and ordered stages. `deliveredRecordCannotBeSkippedAfterTheRestoreOfAnOldMarker` and `deliveredRecordCannotBeSkippedAfterASpareReplacesTheAbsentVoter` are expected to fail.
The spare is placed only if the third replica has not yet reached the record.
The third limit remains a suspicion: with the polls or the chunks of their `ARRIVAL` output dropped, the replicas reported no stop, so nothing could be skipped. A loss of that output later in the run was not tried.

**Closed later** by [another design](input-frontier.md).
