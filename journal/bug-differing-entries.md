# Replicas accepted different entries from one producer

Case: `replicas-accept-differing-entries`. A model-run review of the fix for [false offsets](bug-false-offsets.md) suspected it, and it repeated on real processes.

**Symptom.** A client with a producer's credential sent another event to each replica. The three replicas of the reading shard disagreed and stopped, with every other producer's windows.

**Cause.** A replica served what the writer called committed. Nothing checked that a second replica held the entry, or the same one.

## Fix

`EntryComparator`: under a restricted credential, a replica serves an entry only once it has seen an equal, synced copy on a peer. At most one entry can
be on two of three, and it overwrites the third. Hashes travel beside the acknowledgements. A replica that stalls fetches the entries instead, which also covers
restarts and closed segments; its compared offset is stored in the journal. A recovery ends only at an offset that two replicas have compared. If all three differ, the first replica's entry prevails.

A sibling: a replica that had rejected an entry never fetched again. A valid entry on one replica and invalid ones on both others thus blocked the recovery for good.

An independent, model-run test of this fix suspected another, and a simulation confirmed it: an empty replica copied the third entry, and the two then counted as
equal copies, although a live peer had compared another. A replica without an intact tail now copies an uncompared entry only after every live peer has answered.

| Option, not built | Why |
|---|---|
| One replica forwards to the others | A slow one would pause acknowledgements, and a dead one would stop them while the controllers are down |
| Signed acknowledgements that the writer relays | It needs keys between the replicas, and still a repair of the third copy |
| A hash in the segment's record | It is known only after the entries have been served |
| CRC-32C instead of SHA-256 | A client can construct a collision |

**Limits.** They need a faulty client and a second fault. If two replicas differ and the third is down, the log waits for it, because it may have served either entry.
If one of the two equal copies loses its disk while the other is down or has not compared it yet, the third can prevail. `differing-entries-beside-dead-replica` is expected to fail.
A second round, in which a replica serves only what a peer has durably compared too, should remove the wait. It would cost each delivery another fsync and need ballots between recoveries, and was not built.

**Cost.** Under a `producer` credential only: a hash of each entry on each replica, and 48 bytes to each peer. After a lost hash, delivery waits for up to 200 ms. Throughput was not measured.

**Test.** `DifferingEntriesTest`, and `RandomLogFaultTest` under restricted credentials. The Spin model does not cover the comparison.
