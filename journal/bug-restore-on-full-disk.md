# A replacement on short disks put all workers into a crash loop

**Found by** an independent model-run test.

**How it showed.** A replacement rewrote 200 MB of state with 135 MB of free disk space. All workers of 128 MiB exited with `OutOfMemoryError`, again after each restart.

**Cause.** A restore went on inserting partitions when the disk had no space for their eviction.

**Fix.** It waits between two slices, with the alarm of a running shard, and tries again every 200 ms. `deploy` exits with that alarm.

It waits only at 1.6 times the pool, where a running shard waits at 1.25. With equal limits, a shard that restarts on a full disk could not restore what it had in memory, and would never reach the step that frees it.

Refusing the replacement beforehand was not built: the disk can fill at any time, and the wait also covers reshardings and restarts.

**Cost.** The new version stays active while it waits, so its shard has no output until there is space.

**Test.** `RestoreOnFullDiskTest`.
