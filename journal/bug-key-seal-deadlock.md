# Producers that seal keys in different orders block each other

Found by an independent, model-run check of recorded histories. Fixed up to a memory limit; **open** beyond it.

**Symptom.** Two producers each sealed about 52,000 UUIDs that the other had not sealed. Every further seal of keys got `SEAL_REFUSED`, and no key closed. Nothing was lost.

**Cause.** A producer's unclosed marks were stored only in its log's record, which must fit in one metadata change. `SealAdmission` therefore refuses
seals of keys beyond 4 MiB. Only the other producer's seals freed that capacity, and it was refused too.

**Rejected.** Admitting the seals that close a key at once does not help a producer that keeps its order, because its next seal closes nothing.
The cluster has to store the unclosed keys.

**Fix.** `FilterMarks` tells the leader which members are at the limit. If they have few unclosed keys in common, no other member's seals can free
them. `MarkArchiver` then commits their marks in pages of a `MarkArchive`, which its log treats like the closed region: states omit it, ingest nodes
validate events against it, and a new session downloads it. A new leader adds it to the producer's marks, and neither a recovery nor a step that relies on it
names an offset before its end. A producer that is only ahead of another is refused as before, so an absent member does not fill the heaps.

**Failed.** The first version archived 128 MiB for each source, whatever the heaps. In a model-run review, three producers sealed disjoint keys on nodes of 512 MiB.
At about 75 MiB of seals, live data filled 97% of a leader's old generation, and leaders kept changing: worse than the refusal. Nodes now register their heap size,
and all sources share 1/32 of the smallest. Pages count by their size in the heap, which for numbers is three times their encoding. The search for lagging members
reads one page of each archive instead of building the union of all marks.

**Cost.** Up to 1/32 of the smallest heap on every node, with further copies on the leader and the ingest nodes. Producers that never seal each other's keys now use that much
before they are refused. The leader's work for a step grows with the number of unclosed keys. Seals pause for each 4 MiB.

**Test.** `KeySealOrderTest`. The original case passes. The run with disjoint keys and 512 MiB ends in refusals without a heap warning, and its keys stay sealed after a kill of all nodes. In the first version, with 1,200,000 UUIDs, three nodes of 2 GiB on three shared cores closed all keys in 500 s.
An earlier run of that size, on an overloaded machine, had collector pauses above 1 s, and one producer gave up after 75 s of refusals while the other advanced.

**Open.** With heaps of 4 GiB, the archive holds the 1,250,000 UUIDs that two producers may seal, in any order. P producers can need P - 1 copies of the keys.
If they exceed the archive's limit, they block each other as before;
the status names the limit. Without a limit, all nodes would run out of heap instead. A fix needs marks that the leader intersects on disk.
`system-tests/known-bugs/key-seals-exceed-archive-limit` is expected to fail.
