# An identical replacement switched to another version

**Cases.** `identical-deployment-switches`. An independent, model-run test of replacements found it.

**Symptom.** Repeating a command that had added a component paused all outputs for a further version.

**Cause.** The compared plans held values of the switch: the kept shardings, and window starts that the barrier had yet
to fix.

**Fix.** The plans are compared with fixed window starts and without the shardings.

**Cost.** None.

**Test.** `ReplacementTest.fileOfTheActiveVersionIsIdentical`.
