# Short rows for keys with large stored state ended all workers

**Found by** an independent model-run test.

**How it showed.** In a running aggregate, a million small keys displaced 1,000 keys of 250 KB. Rows for those then ended all workers of 160 MiB, again after each restart.

**Cause.** A chunk was sized by the mean of the recent partitions, which were small, and loaded all of its partitions at once.

**Fix.** A chunk is sized by the largest value in the table's files, while the table has any partition only on disk. A file's index bounds that by its largest block. The same bound replaces the mean for partial aggregates, ended sessions, sorted keys and the index of key seals. See [the invariant](state-growth.md).

**Cost.** A restore reads the indexes of the files that it adopts, which are up to 8% of their size. One stored partition above 2 KB shortens all chunks of its table, down to one row at 1 MiB, until a compaction drops it. With 1.5 million mostly stored keys, a row took 2.0 to 2.5 µs before and after; with one further key of 100 KB up to 2.6, and with one of 900 KB 3.9 to 4.3.

**Test.** `StateGrowthTest`, with the workloads `RUNNING_TEXTS` and `SESSION_TEXTS`.
