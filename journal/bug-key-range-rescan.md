# Each key-range seal scanned all panes of a sliding aggregate

Found by an independent, model-run test of [the release by key range](bug-sliding-key-seal.md), which caused it. Case: `key-range-seals-rescan-all-panes`.

**Symptom.** 300,000 merchants had 30 panes each, and a producer sealed 500 merchants ten times a second. After 67 s of CPU time, the shard was 431 of 590 steps behind.

**Cause.** State is hashed, so a step could find the groups of a key range only by a scan: of all panes to merge them, and of the first pane again to free it.

**Fix.**

- `GroupIndex` keeps the groups sorted by seal key. The first step that needs it builds it with one scan, and later records extend it. A step looks up only its closing groups in each pane. The index is in no snapshot, and does not affect the output or its order.
- Tables of distinct values cannot be probed by group. They are scanned once an eighth of the groups have closed a window.
- `RowBuffer`, which holds errors and the waiting rows of interval joins, skips the batches that are later than every time that the step advances. Before, one key that was sealed far ahead made each step read all rows.

The case now ends 0 steps behind, after 10 to 12 s of CPU time.

**Rejected.** Enumerating the keys of a range works only for dense integers.

**Cost.** The index takes heap for each group while key ranges are sealed, and like the totals it is not in the memory budget. A step probes each pane for each closing group, and loads the panes that have spilled.

**Tumbling windows and buffers.** A step also scanned the tumbling windows that it partly closes, as in earlier releases, and the buffered rows before its time. The latter is new for interval joins and for sliding aggregates that buffer their input, such as `count(distinct)`. At the rate above, an anti-join with int64 keys kept up, with 6 s of CPU time. With string keys, on an overloaded machine, it fell 309 steps behind, and a tumbling count 430. `SealKey.ofRow` now encodes one string directly, which lowers only the constant: the tumbling count still fell 257 steps behind.

- `SealKeyIndex` keeps the slots of a window in buckets by seal key, and splits those that a step reaches. A step tests those buckets and all slots added since the last step, so it closes exactly what a scan would.
- `RowBuffer` partitions the runs that such steps have scanned four times by seal key, in memory and on disk, and skips runs by their range of keys. Splitting each spill file alone left a third of the work, because the files were small; they are now split together.
- Folded lanes are emptied at each such step.

With 3 million rows of string keys and 200 seals in 23 s, a tumbling count had all its output at the last seal, and an anti-join 8 s later, on an overloaded machine.
The first steps pay for the index, which is in no budget and takes about 6 bytes for each partition. A step still loads each spilled window that it partly closes.

**Tests.** `KeyRangeCostTest` bounds the bytes that a step allocates, which were 32 MB for 200,000 groups, and checks each seal's windows while groups are added.
`KeyRangeIndexTest` does the same for tumbling windows and buffers, where they were 23 to 68 MB.
