# Concurrent closes of spilled windows end all workers

Found by an independent, model-run test of the memory fixes. Partly open, as the case `many-shards-close-ends-all-workers`.

**Symptom.** After one seal of a backfill, all three workers ran out of heap: with 10 aggregates in 384 MiB, and with 12 shards of one aggregate in 160 MiB.

**Cause.** Each table had its own bounds for key ranges, for a window that is loaded whole, and for the resident part of a spilled window. Nothing bounded their sum.

**Fix.** A node's closes share the size of one range. No window is loaded whole beyond half the heap. A recent window that is partly on disk spills from 1/128 of the heap on, instead of 1/16.
The 10 aggregates then gave the right totals, in one run.

**Cost.** Each of n concurrent closes takes up to n times as many scans, and spills can be smaller. The time was not measured.

**Test.** `OversizedWindowTest.concurrentClosesShareTheMemoryLimit`.

## Still open

The 12 shards still end all workers, and again after a restart. In one heap dump before the fix, tables had about 70 MiB, unfinished snapshots retained about 16 MiB more, and feeds had 6 MiB.
The budget counts neither of the last two. A feed may hold 2 MiB for each shard and server, whatever the heap. What causes the last peak was not isolated.

**Failed attempt.** Spilling recent windows from 5/16 of the heap on, once any buffer has spilled, did not change the result.
