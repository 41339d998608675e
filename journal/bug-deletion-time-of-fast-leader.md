# A leader's fast clock postdated a sink's deleted records for good

**Found by** a model-run review of the code.

**Symptom.** With one controller a year ahead, a new reader was told that it had missed records until next year. The stored time never falls, so a corrected clock did not help.

**Cause and fix.** `Truncator` read the leader's own clock. It now reads the `ClusterClock`, and its own only while too few nodes have reported theirs. What is deleted never depended on either.

**Test.** `QuietCursorTest.fastClockDoesNotPostdateDeletedRecords`.
