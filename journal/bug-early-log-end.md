# A lagging and an empty replica reported too early an end

A lead from the simulator, reproduced by a directed test.

**Symptom.** Two workers had delivered an entry of a computed log. One fell silent, and the other returned on an empty disk. That one and the lagging third both reported the end before the entry,
so `hasCaughtUp` was true without it. Tables decide their freshness by the same query.

**Cause.** A starting replica counts as recovered once it has reached the stored offsets of its live peers. That rests on its own disk holding the entries for which it has voted.

**Fix.** A replica whose `VoteHistory` is `LOST` reports no end until it has computed those entries again and they are committed. That also covers a spare that replaces a dead worker. It still serves reads.

**Cost.** After the loss of one replica's disk while another is down, and after a restore, `hasCaughtUp` and lookups wait until the shard has processed the input that existed at its start, or all that both peers hold.

**Wrong guess: random faults find it.** A probe that compared each reported end with the delivered entries found nothing in 1,000 seeds of the cluster simulation, and was not kept.
A first directed test passed too, because it also kept the empty replica from copying the lagging one's checkpoint.

**Test.** `ConsumerBoundsTest.doesNotCatchUpAtTheEndOfALaggingAndARestartedReplica`. One of its eight cases failed; written logs were right.
