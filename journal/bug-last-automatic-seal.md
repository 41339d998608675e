# The last automatic seal was lost

**Case.** `produce-pipe-ends-without-seal`, found by an independent, model-run test of the connectors. A review of the code suspected the same for a killed Kafka import.

**Symptom.** About half of the `produce --max-lateness` commands on a pipe exited with 0 and had sealed nothing.

**Cause.** Automatic seals follow a timer of 100 ms, and nothing waited for it. The import could likewise commit its offsets and be killed before the seal; its restart does not read those records again.

**Fix.** `Producer.flushAutoSeal` commits the seal that the earlier events allow. `produce` calls it at the end of a stream, and the import advances a partition's position only after it.

**Rejected.** Sealing in `close()`, which is documented to seal nothing, reports no failure, and does not run at a kill.

**Cost.** One more round trip for each slice of an import that advances its seal.

**Tests.** `ProduceCommandTest.everyStreamEndsWithItsSeal`, `ImportSchedulerTest.positionWaitsForTheSealOfItsRecords`, `EventTimeSealTest.flushAutoSealDoesNotDependOnTheTimer`.
