# A skip in an ordered stage took delivered equal records

An independent, model-run test of the poison-record fixes found it.

**Symptom.** A callback timed out on the 21st of equal records that left the state unchanged. `skip-record` sent 19 delivered ones to `errors` too, and reads of the sink hung.

**Cause.** The records have one identity. The run after the failure stopped at the first of them, and never took its checkpoint before the failing one. Only mode `ARRIVAL` had a replay for that case.

**Fix.** An ordered shard that meets the known record before the marker's point replays up to that point without it, and takes the checkpoint. If that fails, the replica does not count as stopped.
The controllers count only the stops in the last cut, because two replicas may time out on different equal records.

**Cost.** One more replay from the checkpoint before such a stop.

**Limit.** No checkpoint lies within a cut or step, so all records in it with the same values and state are skipped. If a large one has delivered some of them, the replicas cannot reproduce that output.

**Test.** `PoisonRecordTest.skipInAnOrderedStageKeepsDeliveredEqualRecords`, `PoisonDecisionTest.equalRecordsInDifferentCutsAreDifferentStops`.

**Superseded** by [skip points](bug-skip-point.md), which also cover mode `ARRIVAL`, and by [a check within a step](bug-skip-within-step.md).
