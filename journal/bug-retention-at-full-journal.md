# A full journal cancelled the replacement that added a retention

**Case.** `full-journal-cancels-added-retention`. A [model-run comparison of two manuals](bug-refused-edits.md) found it.

**Symptom.** `deploy --replace` with only a further `retention` was cancelled at its timeout, so it could not free the journal.

**Cause.** A retention took effect at the activation. That needs the shards at the barrier, and they need space for their output.

**Fix.** If every component is kept and no source or sink is added or removed, the transaction that starts the replacement also writes the retentions to the
active deployment. They stay after a cancellation, which says so. The earlier file then no longer counts as identical, and an automatic upgrade of the rules keeps them.

**Rejected.** Applying them only while the replacement runs frees nothing if the retention exceeds the timeout. Applying those of any replacement would
delete records for a change that was then cancelled. An activation without a barrier would change the fingerprint under running shards.

**Cost.** Such a replacement is no longer atomic: after a cancellation, the stored file lacks the retention that is in effect.

**Test.** `UnreadSinkTest`: `addedRetentionFreesTheJournalsForItsOwnSwitch`, `retentionThatExceedsTheTimeoutOutlivesTheCancellation` and `cancelledChangeOfAComponentAppliesNoRetention`.
