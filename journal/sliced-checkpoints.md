# Checkpoints in slices

## Problem

A snapshot or a restore ran in one task of the event loop. With 6 million cards in a shard, snapshots took 3.8 of a worker's 62
seconds on that thread, and deleting the old files 0.6 more. No other shard, vote or feed of the node ran meanwhile.

## Options

| Option | Result |
|---|---|
| Copy-on-write pages | Rejected: a step writes to every page, so the copy is the whole state, within a second |
| A background thread, with the shard paused | Rejected: the simulator could not reproduce the interleaving, and one core gains nothing |
| Slices, with the shard paused (chosen) | `SlicedIo`: one block of 128 KiB, or one batch, in each turn of the shard's task. The format is unchanged |

The replica that writes takes no input, but the two others commit the output, and the node's other stages keep their share.

- Another shard may spill this engine's rows between two slices. A buffer therefore lists its runs and chunks in one slice, and a
  spill recycles no array. The manifest may then name a file that the state does not use, which is harmless.
- The offsets and the commit barrier are those of the first slice, because an arrival log keeps committing.
- Verifying the checksum and decoding were one task. Between slices the file can be damaged, so the second pass compares
  each block with the first.
- Several shards can write at once, so the free space is checked for each block and not at the start.
- A restored table allocates its pages as its blocks arrive.
- A large file is deleted while it is open, and closed in the background, where the kernel then frees it.

## Without the pause: copy-on-write by partition

With a zone down, both remaining replicas are needed for every commit, so the pause (0.5 s for 170 MB) delayed output, in proportion to the state.

| Option | Result |
|---|---|
| Copy-on-write by page or lane | Rejected again: one step of Pivara touches a tenth of the cards, and so every page |
| Copy all pages, and encode the copy | Rejected: twice the memory, and a new page costs about 3 ms per MiB in faults on this virtual machine, so the copy is itself a pause |
| Start each checkpoint just after a step | Rejected: it hides only what fits between two steps |
| **Write a partition before its first access, and the others by a background scan** | Chosen. One bit for each slot and no copy. A step's extra work is bounded by the slots that it touches, which it has just loaded |

- Every write to a slot goes through a probe, a sweep or a close, so there are three hooks, and two more where a window's pages are freed.
- The blocks of all tables are mixed in the file. The rows that wait for seals are written first, with the engine paused, and a restore holds them
  back until the tables are complete. That pause remains; the memory budget bounds it.
- A write that fails inside a hook must not reach the operator, whose output would then differ from its peers'. The next slice throws it.
- `LocalReplica` lets two of three snapshots overlap the next calls and replays those on the restored engine, so every engine test with restarts covers the hooks.

The scan runs as background work, so checkpoints can come every 30 times their cost instead of every 300. For Pivara that is about 12 s instead of 20 to 30 s.

## Restore speed

One `card_velocity` shard with 6.7 million cards, in a new JVM with a worker's options, on a shared machine at a load average of 18 to 43. CPU time of the thread, first and second restore, single runs:

| Version | File | Write | Restore |
|---|---|---|---|
| One section for each component | 111 MB | 700, 340 ms | 2,110, 1,620 ms |
| One set of blocks for a shared table, indexes sized in advance, fields copied by word | 191 MB | 400, 270 ms | 1,180, 780 ms |
| A column for each component's word, with absent rows filled (a shard of half the size, doubled) | 99 MB | 550, 250 ms | 1,810, 800 ms |

- Rebuilding the growing indexes was 23% of the first profile, and the two further probes of the shared table most of the 24% spent on candidates.
- Wrong guess: that the raw words of a shared slot pack as well as each component's own. A component without a partition leaves zeros, which made every column of times 41 bits wide instead of 17.
- After that, 70% was the insertion. Skipping the search for candidates, which always fails in a restore, also removed its prefetching: half of the samples were then on the load of a bucket.
  With a loop that only loads the buckets, 3.5 million cards take 244, 334 and 315 ms instead of 675, 423 and 531 ms once the code is compiled (alternating, load average 80).
- The first restore in a process runs largely in code that the JIT compiler has not optimized yet. That is now the larger part.

## The sweep

Expired state was swept twice per time to live, in one call that scanned the whole table. Each step now sweeps the share of
the slots that corresponds to its time.

## What remains

The gain in latency was not measured by itself. Turns over 40 ms that remain are rebuilds of growing tables, spills and the first
release of wide rows on cold code.
