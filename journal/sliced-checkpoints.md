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

## The sweep

Expired state was swept twice per time to live, in one call that scanned the whole table. Each step now sweeps the share of
the slots that corresponds to its time.

## What remains

The gain in latency was not measured by itself. Turns over 40 ms that remain are rebuilds of growing tables, spills and the first
release of wide rows on cold code.
