# Copies of the sealed keys exhausted heaps

Cases: `membership-history-out-of-memory`, `sealed-keys-snapshot-ends-controllers`, `sealed-keys-copied-per-shard`. Found by independent, model-run tests; a model-run review added the fragmented mark.

## How it showed

With 17,000 sealed keys, 500 joins and removals ended a controller. With 760,000, the restart of a worker ended all three. With 400,000 and
24 shards, workers could not restart. A time that was sealed for a range of many closed keys made a log's record as large as those keys.

## Cause

A closed region of up to 64 KiB was copied into each membership change, floor and log record. A snapshot of the metadata was encoded and decoded in
one piece, through several growing buffers. Each shard held its own region. Leaving closed keys out of a mark cut its range into as many pieces.

## Fix

- Floors and log records copy a region only up to 1 KiB. The history always records a change, because the reuse of logs depends on it, and keeps the keys of the latest 2 MiB.
- A snapshot is a sequence of parts of about 240 KiB, which are encoded on demand and decoded on arrival. A first version encoded all parts
  in advance to learn their offsets, and leaders changed while it did.
- `SealMapInterner` cuts large maps into blocks at boundaries that depend on the keys, and a process holds equal blocks once. Sharing whole maps
  would not have helped shards that restart from different steps. Sharing alone would not have fixed the history either, whose copies are each encoded in a snapshot.
- `omitKnown` extends a time across the closed keys inside its range.

## Cost

A producer that opens above 1 KiB of closed keys makes one more call. `explain` cannot name the agreed set of a key that closed before the retained 2 MiB.
Each step hashes the blocks that it changes, and the table of blocks takes about 5 bytes for each key. The wire and metadata formats changed.

A Raft snapshot is still encoded in one task of the event loop, and so is the handover record of a running replacement.

## Test

`SealMapInternerTest`, and the last three tests of `SealLimitTest`
