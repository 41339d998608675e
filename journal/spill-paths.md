# The spill paths beside the store

The [store](state-store.md) was to replace six paths that had caused 24 bugs. It replaced the one for state: `WindowSpiller` is deleted, with `KeyRangeLoader`, `PostponedFold` and `WindowSortingEngine`.
The others hold no keyed state. Moving them was reasoned about, and not built or measured.

| Class | Holds | Why it stays |
|---|---|---|
| `RowBuffer`, with `SpilledRun` | Rows that wait for a seal, in sorted columnar blocks | A row is written once and read once, in a merge by `order_by`. The store would encode a key for each row and rewrite it in compactions, at about 1 µs a row. Checkpoints of all releases list these files |
| `SpilledOutput` | A queue of `ARRIVAL` output | A queue needs no index, filter or merge. Checkpoints of earlier releases list its files |
| `SpilledEntries` | A queue of the entries of one engine call | The same queue without checkpoints. Both write through `SegmentFiles` |
| `UnmatchedLogRows`, with `DiskCounterMap` | Counts by row hash | The best candidate, with 180 lines to gain. But message handlers read it and must not throw, whereas an unreadable page of a mapped run surfaces as an `InternalError` at some later point. It also updates in place, and is needed when the disk is nearly full, where the store needs room for merges |
| `ScratchStore` | The blocks that undo a change of a large object | They are addressed by position, and discarded all at once |
| `RangeSplitter` | Nothing | It writes no file. It divides coalesced windows, so that a close scans little open state |

[`InputBuffer`](input-buffer.md) came later, and writes through the span cache's `ScratchFiles`.
