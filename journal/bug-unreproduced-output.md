# A corrected jar that did not reproduce delivered output was not replaceable

**Cases.** `corrected-jar-retracts-delivered-output` and `hanging-corrected-jar-blocks-further-jars`. An independent,
model-run test of poison records found it.

**Symptom.** A jar that emitted nothing erased 50,000 delivered records, and the command succeeded. A jar that looped on
a delivered record stopped the shard for good.

**Cause.** Only entries that were computed again were compared, so the version ended below its committed offset. A
replica that failed while recomputing offered no decision, although the stored output was that of another jar.

**Fix.** A replica that lacks stored entries at the barrier stops. After a correction it takes no scheduled checkpoint
until it has reproduced them, and accepts a further jar also if it fails meanwhile.

**Rejected.** Stopping at the barrier alone is not enough: a checkpoint of the faulty jar would lie beyond the records
that the next jar has to reproduce.

**Cost.** The switch is cancelled only at its `--timeout`. Without a switch, missing entries show when the next entry is
computed.

**Test.** `PoisonRecordTest.jarThatDoesNotReproduceStoredOutputCanBeCorrectedAgain`.
