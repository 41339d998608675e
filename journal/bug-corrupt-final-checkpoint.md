# A corrupt spill file spread through a handover

**Cases.** Seed 94 of the replacement simulation. The simulation found it.

**Symptom.** After a replacement, two replicas of a new shard waited for good for a checkpoint of the third, which
needed one of them to commit.

**Cause.** One copy of the old shard's final checkpoint had a corrupt spill file, whose manifest held the checksum of
the corrupt bytes. Its node went on serving it, and a replica that hit the corruption never inherited again.

**Fix.** The node deletes the copy in which a reader found the corruption, downloads another, starting at a different
node, and inherits again.

**Rejected.** Deleting the copies of all predecessors could delete the last intact copy of another shard.

**Cost.** None.

**Test.** `ReplacementSimulationTest`.
