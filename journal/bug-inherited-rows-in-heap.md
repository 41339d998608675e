# More shards multiplied the waiting rows in the heap

**Cases.** `more-shards-exhaust-worker-heaps`. An independent, model-run test found it.

**Symptom.** With 75 MB of waiting rows, a change from 1 to 8 shards ended all workers with 512 MiB, again at each restart.

**Cause.** A snapshot has its rows before its tables, but they are restored after them. Each new shard held all rows of the old one meanwhile, outside the
memory budget.

**Fix.** A new shard skips the rows, restores the tables, and then reads the rows one block at a time. `StateFileReader` has a checksum for
each block, so that it can go back.

**Cost.** The rows are read from the file once more.

**Test.** `SnapshotFormatTest.inheritedRowsAreNotReadAhead`.
