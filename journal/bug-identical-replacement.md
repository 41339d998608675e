# An identical replacement switched to another version

**Cases.** `identical-deployment-switches`. An independent, model-run test of replacements found it.

**Symptom.** Repeating a command that had added a component paused all outputs for a further version.

**Cause.** The compared plans held values of the switch: the kept shardings, and window starts that the barrier had yet
to fix.

**Fix.** The plans are compared with fixed window starts and without the shardings.

**Cost.** None.

**Test.** `ReplacementTest.fileOfTheActiveVersionIsIdentical`.

**Side effect.** After a correction whose switch was cancelled, the original jar counted as identical, and one shard went on with the corrected
one (`rollback-keeps-corrected-jar`, from an independent, model-run test). The version status now tells whether any shard has a correction. The
active jars then count as new: they can resume a stopped shard, and custom state is settled and checked against their codecs.
`PoisonRecordTest.jarOfTheActiveVersionReplacesACorrection` shows it.
