# A shard stayed stopped after a temporarily full disk

Found by `simulate --seeds 400228`.

**Symptom.** A shard stopped with `its output would leave less than 67108864 bytes of free disk space`, and stayed so after the space had been freed.

**Cause.** An engine call cannot wait, so `SpilledOutput` and `SpilledEntries` throw when its output fits nowhere. `ShardHost` took that for a failure that a restart would repeat.

**Fix.** Both throw `SpillSpaceException`, which tells when the disk has more space than the failed run had. The replica then restarts from its checkpoint. A disk that is simply too small causes no loop of restarts.

**Test.** `BurstWithoutSpillSpaceTest.shardThatStopsAtAFullDiskRestartsWhenSpaceIsFreed`. The condition of `SpilledEntries` has no test, because that failure needs an eighth of the test's heap.
