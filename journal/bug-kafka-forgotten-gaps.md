# Saved Kafka records became dead letters after a changed path

Found by an independent model-run test.

**Symptom.** Every fifth record was malformed. The import was killed between a slice and its commit, and a replacement corrected a field's `path`. After the restart, records were both saved and dead letters with `OUTCOME_UNKNOWN`.

**Cause.** A slice was short enough for all its refusals to be remembered. But a malformed record is a gap in the sequence numbers, and a log remembers only 1,024 of those. The retry's values normally show a forgotten gap; after a changed format they do not.
Transaction markers are gaps too, and caused no commit.

**Fix.** A slice ends at 512 gaps, and 512 uncommitted gaps cause a commit. So every gap after the committed offset is remembered.

**Rejected.** Parsing retries by the earlier definition needs a parser for each revision. Slices of 2,048 offsets need no count, but would slow down clean topics.

**Cost.** More commits for a backlog with many malformed records or tiny transactions: one for each 512 gaps of a partition. Offsets that 0.4.0 has left uncommitted can still have more gaps.

**Test.** `ImportSchedulerTest.producerRemembersEveryGapAfterTheCommittedOffset`.
