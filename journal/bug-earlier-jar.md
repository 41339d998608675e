# Going back to the earlier jar stopped the other shards

**Cases.** `earlier-jar-stops-other-shards`. An independent, model-run test of replacements found it.

**Symptom.** A jar with another codec stopped the one shard that had state. The earlier jar resumed it, and stopped the
two others.

**Cause.** Shards without state had run the failed jar and written its encoding. Nothing checked that the next jar could
read it.

**Fix.** After a correction, each shard of the stage decodes its final checkpoint with the new jars before it reports it
(`CodecCheck`). A failure cancels the switch and names the remedy, a jar that reads both encodings. All shards keep
running.

**Rejected.** The first fix tested only components whose jars differ from the active version's
(`codec-check-skips-unchanged-jar`); a corrected shard now settles and tests all of its components.
Refusing whenever some shards run would also refuse a jar that reads both. No jar can be made to read a
later encoding.

**Cost.** After a correction, the pause includes one pass over the stage's state. A new field in `BarrierStatus`.

**Test.** `PoisonRecordTest.jarThatCannotReadTheRunningShardsIsRefusedAfterACorrection`.
