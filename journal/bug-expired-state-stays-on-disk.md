# State that a ttl had expired stayed on disk

**Case.** `expired-state-stays-on-disk`. An independent model-run test found it: 22 h after their expiry, 20,000 values of 4 KB were still in every worker's runs.

**Cause.** The sweep only writes tombstones. A merge began when newer runs had as many entries or bytes as an older one, and tombstones are few and small. An idle shard also kept the checkpoint that named the old files.

**Fix.**

- For a `ttl`, a table with files is swept in a quarter of it instead of half, and all its runs are merged after each round. A key is so deleted within one quarter, and leaves the disk within the next.
- Any other sweep, such as that of a custom component's expiry, causes that merge after a round once it has deleted a quarter of the files' bytes. That count starts again at a restart.
- A replica without new input takes a checkpoint when only the installed one still names some files.

**Options.** A merge by deleted bytes alone bounds the wasted space, but leaves a few expired keys for good. A merge that follows the sweep's cursor would need no second round, but a compaction can only start at the first key.

**Cost.** A table with a `ttl` that does not fit the memory is scanned twice as often, and rewritten four times in each `ttl` of event time. A sweep of a dependent table also loads, and so rewrites, the table of generations. In a backfill, requests for merges coalesce. This was not timed.

**Test.** `StoredExpiryTest.fewExpiredKeysLeaveTheDiskWithinHalfTheTimeout`.
