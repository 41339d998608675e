# A disk alarm outlived the full disk

Found by the cluster simulation, seed 412533 at commit 3df3c29f.

**Symptom.** A replica reported "waits for disk space" after the space had been freed.

**Cause.** Only a quantum updated `ShardReplica.isOutOfSpillSpace`. The replica had suspended its replay to copy a checkpoint, and ran none.

**Fix.** Each tick checks a set flag again.

**Cost.** None.

**Test.** `SpillFaultTest.suspendedReplicaClearsItsDiskAlarmWhenSpaceIsFreed`.
