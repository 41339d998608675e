# State in sorted runs

## Problem

Only windows could spill. A `deduplicate` by id at 1M events/s ended all six workers of 512 MiB at 39 million ids, and again at each restart.
Each checkpoint copied all state, including the spilled windows.

A prototype had compared the candidates, in CPU ns for each update of 2.6 GB in the page cache (Zipf, uniform, new keys):
heap 40, 81 and 105; hash-sorted runs 275, 937 and 671; tuned RocksDB 1,710, 6,740 and 4,710. RocksDB would also bypass the simulator's disk.

## Decisions

Rejected options in this table were reasoned about, not built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What does a checkpoint write? | Dirty partitions in the existing columnar blocks, and a manifest. Those idle for four checkpoints go to a run | Flushing all dirty partitions to a run. An eviction measured 340 to 460 ns for each partition, and hot ones would pay that, and compaction, at every checkpoint |
| Where are filters and indexes? | In the mapped file | In the heap: 100 million small keys would take most of 256 MiB |
| How are they verified without a scan at the start? | Each filter line has a checksum, and a corrupt one excludes nothing. The index is a hint that the blocks confirm | One checksum for each section, which misses later damage. A corrupt filter would then report a key as absent |
| One store for a shard, or for a table? | For a table, so a replacement links or drops whole files | For a shard: fewer files, but no size by component |
| How is a window deleted? | The manifest trims key ranges of files. Compaction uses the same to release its inputs file by file | Range tombstones, which each read would have to consult |
| How is a slot known to be dirty? | Any access counts, in one byte for each slot that exists only once the table has written | A write barrier: operators write to the words directly |
| How does a large window close in canonical order? | Its keys are sorted in a temporary store and then loaded | One scan for each key range, as before, which is quadratic. Sorting the values too would avoid the random reads, but finishers may change retained state |
| When may a table evict? | Between any two slices, unless a close or a visit has pinned the window | Inferring that from access counts, as before |

## Measurements

All ran on a shared machine of 32 cores at a load average of 25 to 170, once each.

The first version verified all 80 million ids of the case above, but managed only 600,000 a second and ended 23 s late.
One table of ascending ids, at 10 million keys, took these thread CPU ns for each key:

| | Lookup | Eviction | Compaction |
|---|---|---|---|
| Compaction keeps up | 783 | 456 | 735 |
| Only forced compaction, beyond 16 runs | 1,064 | 643, with it | |

The guess that a filter test costs one overlapped cache miss was wrong: checked reads of the mapping were over a quarter of the profile.
These changes were then made together, and not measured apart:

- A filter line is copied in one call, and a run's key bounds are compared only after a match.
- A writer sets filter bits for 256 keys at a time.
- Writes compact beyond 10 runs.
- A key above all stored ones is not searched. The case has ascending ids, so it says nothing about random ones.

The case then sustained 1M events/s, 1 s late, with event loops 60 to 80% busy. Eviction was 38% of a worker's samples and compaction 27%, with SHA-256 at 4%.

`bench --workload history --cards 30000000 --rate 250000 --workers 3 --warm-up 20 --duration 140 --setting memory=256MiB` was sustained and verified,
on 2.8 worker cores, with a seal-to-delivery p99 of 488 ms for the merchants' sinks. Most of that run is the first event of each card.

## Not done

- Tables expire by sweeps, and do not use the store's expiry times.

[Background threads](state-background.md) came later.
