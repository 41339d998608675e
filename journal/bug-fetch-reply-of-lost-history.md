# A delayed fetch reply put entries of a lost history into a restored log

The simulator found this (`--archive`, seed 83022 at `0851d90f`, one of 60).

**Symptom.** After a restore, an acknowledged event was missing, and replicas diverged.

**Cause.** A producer had joined after the restore point, so both histories had its log with the epoch 1. A `FetchedEntries` of the lost cluster was delayed by more than a second, and reached two ingest nodes of the restored one.
They stored its marks beyond their tails, and later acknowledged the writer's events at those offsets without storing them. Appends name their writer, but a fetch named only the epoch.

**Wrong guess.** A late append of the lost session. A trace of the stored entries with their callers showed the fetch.

**Fix.** A fetch names the start of the node that asks, and a later start ignores the reply. Matching replies against pending fetches was rejected, because a slow peer's reply must count after its fetch has expired.

**Limits.** The field needs feature level 5. The fault was not shown on real processes, where a message ends with its connection unless its sender outlives the restore.
A `RepairReply` for a computed log names no start either, but counts only if it begins exactly at a missing committed entry.

**Test.** `DelayedFetchTest`.
