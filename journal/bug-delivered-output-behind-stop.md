# Delivered output became unreadable behind a poison record

**Found by** an independent model-run test of fused components.

**Symptom.** All workers restarted, and their replay stopped at a record that they had processed before. Consumers could read only 10 of the 30 delivered records until an operator acted.

**Cause.** After a start, a replica counts an entry as committed only once it has computed it again. Nothing in that is particular to fused components or to poison records.

**Fix.** A replica that has stopped in its replay, and has not diverged, syncs its journal and adds the hash of its stored end to its votes. A stopped peer with the same hash at that offset serves the entries below it.
Two replicas hold those durably, so an earlier vote could have committed them, and no remedy replaces them. The offset only serves readers: checkpoints, skips and the reported ends still use the recomputed one.

**Cost.** One field in a vote, from feature level 5. `consume` prints the records, but still cannot learn where the log ends.

**Test.** `FusedComponentsTest.deliveredRecordsStayReadableAfterARestartThatFailsOnOneOfThem`.
