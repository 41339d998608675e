# Producers that ran ahead took the space that the others needed to seal

Case `leading-producers-fill-disk-for-good`, from an independent model-run test.

**Symptom.** 20 of 40 producers sent until they got backpressure. The other 20 then could not save one second of events, and nothing was ever saved again.

**Cause.** The journal and the workers' waiting rows took the whole disk. The reserve covered the last checkpoint, not the rows in memory. Events in flight could also use more of it than the lagging logs' shares.

**Fix.** Leading producers get [half of the space](disk-claims.md#leading-producers), in the journal and on the workers. Rows in memory are claimed, and spill early on a short disk. Events in flight now stop before the shares do.
The alarm says that only the leading producers wait. A request whose entries a full journal refuses now counts as backpressure, not as unreachable replicas.

**Regression.** Case `shifted-source-blocks-awaited-source`: the first fix compared the closed times of all sources of a stage. With `t + 365 days` on one of them, the source that the rows waited for always counted as leading, and got no credit.
A flag of the plan fixed only that shift. The workers now [report the awaited sources](bug-lead-rule-blocks-awaited-source.md).

**Cost.** In the case, the leading producers stop at 8.6M events, with 600 of 1,024 MiB free. At feature level 4, workers cannot tell which producers a journal stops, and read on as before.

**Test.** `ShortDiskTest.leadingProducersLeaveSpaceForTheLaggingOnes`, `.leadingSourceLeavesSpaceForTheOtherSourceOfItsStage`, `.overloadByUnevenProducersDrains`.
