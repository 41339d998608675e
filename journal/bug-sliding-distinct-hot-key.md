# A hot key of a sliding count(distinct) ended all workers at its close

**Found by** an independent model-run test.

**How it showed.** One key had 1.2 million distinct values in one pane. Its seal ended all workers of 128 MiB, again after each restart.

**Cause.** The visit of a stored window was divided by ranges of the shard hash, which all values of one key share. One slice therefore inserted them all into a scratch table.

**Fix.** `WindowVisit` continues one cursor, and ends a slice after 16 chunks or at [its growth](state-growth.md).

The new test then found a second fault: on a full disk the step never waited, because a worker measured its growth without the scratch tables. A table's statistics now include them.

**Cost.** None measured.

**Test.** `StateGrowthTest`, with the workload `HOT_KEY`.
