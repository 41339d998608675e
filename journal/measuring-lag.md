# Measuring lag

**Problem.** `cluster status` said "healthy" at 74 s of growing lateness, because its alarms detected only the absence of progress. It counted lag in steps, which have no fixed length, and a stage without seals had no lag at all.
A rolling restart that waited for `live` delayed outputs by 7 to 14 s.

| Measure of a shard's delay | Result |
|---|---|
| The clock minus the sealed time of its last step | Rejected. It includes the producers' lateness, and a backfill of last year would be a year late |
| Steps behind, times the usual interval | Rejected. The interval ranges from milliseconds to minutes |
| The time for which a feed has not reached the end of its logs | Rejected. A constant lag of 2 s would grow without bound |
| The sum of its offsets against the sum of the ends, on the leader | Rejected. One blocked log of 120 shows as 1/120 of its delay |
| The age, by the worker's own monotonic clock, of the oldest position that it knows and has not reached | Built |

Steps are such positions for free. For a stage without steps, a worker asks the leader for the ends of its inputs every 2 s, in the call that reports its delayed replicas. The leader already has those ends.
`TimedTargets` keeps 256 positions and drops the one whose loss changes a delay by the least fraction, so delays from 2 s to 3 hours are within 10%. The same class gives a subscription's lag.

A restarted worker does not know the age of its backlog, so its delay starts at 0. `catching_up` therefore also requires that it has passed the first position that it learned. A fixed wait instead would have made every start slower.

A shard's delay is that of its second fastest live replica. One slow replica is no problem, since it delays no output. A delay of 10 s is a problem whatever its trend: a cluster that is a minute behind and catching up is not healthy either.

**CPU by component** is not measured. Timing each operator call costs two clock reads for each batch and task on the hot path, and shards are what an operator can add. Components show their stage's figures.

**Hot keys** are sampled in `KeyedOperator` at random distances, because a fixed stride misses a periodic key or finds only it. Formatting a key takes about 2 µs by estimate, so the distance grows to 16,384 rows.
A counting sketch would touch every row. Behind partial aggregation the samples are partial rows, which is what the worker pays for.

**An idle source** blocked a join without an alarm, because none of its producers was behind another. The rule compares the *advance* of two sources of one stage, since a constant distance between them is normal.

**Real processes** showed two faults that the scripted simulation had not. With two workers throttled to 8%, the problem blamed the component and advised more shards, because a throttled
replica is busy all the time; it now compares with a peer that keeps up. A key with 30% of the rows appeared as three keys with 4%, one for each window of a second; samples now omit time fields.
An overload of about 4% stayed `healthy` for the 70 s that it was watched, at 3 s of lateness, which is the cost of a threshold.

**A shorter delay that grows** is therefore a problem too, from 2 s on: the minimums of three consecutive intervals must each rise by 0.5 s. Minimums ignore the closes of windows.
Intervals of 20 to 320 s are tried. With only 20, 80 and 320 s, a test missed an overload of 4% in a stage without steps, whose delay rises 2 s at a time.
The problem lasts until the delay is below 2 s, so that it does not flap. A new leader starts without a history.
