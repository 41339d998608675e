# A corrected jar ran with the old parameters

**Cases.** `corrected-jar-runs-with-old-parameters`. An independent, model-run test of replacements found it.

**Symptom.** A jar and its `parameters` changed together while a shard was stopped. Its backlog got results that neither version computes.

**Cause.** A correction combines the new jars with the deployed file, and `JarCompatibility` did not compare the two files.

**Fix.** A correction is refused if a custom component of the stopped stage gets other `parameters` or another class.

**Cost.** Such a change takes two replacements, as the manual had advised.

**Test.** `PoisonRecordTest.correctedJarWithOtherParametersIsRefused`.
