# A skip took a delivered equal record of the same step

**Case.** `skip-takes-delivered-record-of-step`. A model-run test reproduced this documented limit.

**Symptom.** The last of a step's 100,000 records timed out. The second was equal and had been delivered. After `skip-record`, no replica could reproduce its output.

**Cause.** No checkpoint or skip point lies within a step or cut, so the skip applied to both.

**Fix.** The marker holds the record's number within its step or cut. The next run stops at the first record to which a skip would apply. If that has a lower number and precedes a stored entry, the replica offers its stop only for a corrected jar.

**Rejected.** Stored entries alone prove nothing, because runs flush their output at different records. Skipping by number would make the order of callbacks within a step part of the format.

**Cost.** Such a record cannot be skipped; a higher limit or a corrected jar resumes the shard. One increment for each callback, which was not measured.

**Test.** `EqualRecordSkipTest.recordCannotBeSkippedAfterADeliveredEqualOneOfItsStep`.
