# A corrected jar could not take over a fold

**Cases.** `corrected-jar-diverges-commutative-state` and `corrected-jar-does-not-resume`. An independent, model-run
test of poison records found it.

**Symptom.** For a `final`, `commutative` component, a corrected jar that changed a result stopped all replicas. If a
checkpoint held the poison record, no corrected jar resumed the shard.

**Cause.** A fold collects rows before it applies them, so the switch point lay after the record, and each replica had
left other rows to the new jar. The restore applied a checkpoint's collected rows with the old jar.

**Fix.** The old jar settles its custom components at the switch point, but leaves the poison record in the checkpoint
for the new one (`DeferredRecords`). Custom components apply their collected rows before every checkpoint. So if the old
jar meets a second poison record, the last checkpoint precedes all of them; the shard offers it as the switch point, and
the client corrects once more.

**Rejected.** Applying the rows of custom folds on arrival gives up the lanes, and does not cover rows that wait for
memory. Deferring record by record alone would need one deployment for each poison record.

**Cost.** A checkpoint pauses for the collected rows of custom folds. Poison records among rows that wait for memory, or
in a checkpoint of an earlier release, still need one correction each.

**Test.** `PoisonRecordTest`: `correctedJarFoldsOnlyThePoisonRecordOfTheCollectedRows`,
`correctedJarFoldsFromTheCheckpointAfterSeveralPoisonRecords`.
