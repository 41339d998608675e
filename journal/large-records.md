# Bounds in bytes for large records

**Problem.** Batches were bounded by rows, and an event may have 1,048,576 characters. 150 events of 900 KB made one
committed entry of 135 MB, which stopped every worker that served it. 262,144 pending rows of 2 KB exhausted a worker's
heap at each checkpoint. The ordered input buffer counted no strings, and a spilled block could be a whole file.

## The size of a row

| Option | Result |
|---|---|
| The encoded size | Known only after encoding. Equal strings count once, although a later map makes them distinct |
| The size of the dictionaries | Depends on arrival order and restores, so replicas would cut computed logs differently. Used only for memory that a replica limits by itself |
| 8 bytes for each field and 1 for each character (chosen) | Depends only on values, and reads no row of a batch without strings. A long string that repeats is stored once in every 2 MiB |

A standby keeps unmatched log rows as hashes, so `isLagging` still counts rows. It pauses the log only while it has no
pending output, so the byte limit adds no cycle of waits.

## Feed chunks

A map can turn one stored entry into any number of bytes.

| Option | Result |
|---|---|
| Fewer entries in a span | Bounds memory, and is used for that, but cannot divide one entry |
| Chunks that end within an entry | Every offset, cut and checkpoint would need a row index |
| A larger frame | Takes no credit, and a silent connection makes the reader fail over |
| Fragments that take credit like chunks (chosen) | Only the two ends of a stream change. `Status` also counts messages, because a lost fragment covers no entry |

## A single row above the limit

| Option | Result |
|---|---|
| `concat` and `replace` fail | They could no longer be evaluated lazily, and copies of one field would still be unbounded |
| Report to any `errors` log of the stage | Only each output's own sequence is deterministic, so replicas would interleave two writers differently |
| An `errors` log for every stream with strings | A further log in every shard of most pipelines |
| An `errors` log where `StringGrowth` finds that a row can exceed the limit (chosen) | The plans of the examples do not change. It needs a limit on a custom component's strings |

The oracle does not model the limit, because it does not know which streams are stored.
