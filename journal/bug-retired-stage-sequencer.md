# The status demanded a sequencer for a replaced order

Found by an independent, model-run test of the operator's tools. Case: `retired-stage-demands-sequencer`.

**Symptom.** After a replacement from `order` to `seal` and the removal of the sequencer, the cluster was unhealthy for as long as the old records were retained.

**Cause.** `StallService` also examines the shards of earlier versions, which only serve their output.

**Fix.** Only a stage of the active version needs a sequencer.

**Cost.** None.

**Test.** `RetiredStageTest`.
