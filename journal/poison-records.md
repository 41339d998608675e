# Poison records

## Problem

One record on which a custom component looped, or allocated a huge array, took down all three workers, again after each restart, and nothing named it.
All shards of a worker share one thread, and Java cannot stop a thread.

## Aborting a callback

| Option | Result |
|---|---|
| Run each turn of such a stage on a helper thread, and abandon it | Rejected: two context switches for each turn, a core lost until the next restart, and an allocating loop still fills the heap |
| Count instructions, and fail the record when they run out | Deterministic, but it costs every loop iteration, and does not see the JDK's code. Rejected |
| Only store the record and exit | Works for everything, but stops all sinks once. Kept as the last resort |
| A watchdog thread, and polls in the component's bytecode (chosen) | The poll reads a `MutableCallSite`, which the JIT folds to a constant. Arming it deoptimizes the component |

A callback costs two stores of a sequence number and one load. One thread, a keyed counter with a short loop, best of 12 rounds, alternating on a busy machine:

| | ns for each record, in five runs |
|---|---|
| Release c5113af | 25.2, 19.7, 20.1, 18.9, 18.5 |
| With the guard, and the other changes to the state tables | 26.0, 42.6, 23.8, 20.9, 20.3 |

That is about 2 ns. Regular expressions are the likely real case of an endless loop inside the JDK, so their input is wrapped in text that polls.

Memory has no limit on allocation, because a callback may produce any amount of garbage. The watchdog compares the growth of the old generation with what the thread has allocated.
One large allocation fails by itself, so workers no longer use `ExitOnOutOfMemoryError`; every other `OutOfMemoryError` still halts the node.

With a heap of 256 MiB on real processes, these stopped only their shard: a spin loop, a huge array, a list in a field, a `HashMap`, endless `emit`, and a doubling string.
`new BigDecimal("1e300000000").toBigInteger()` took the last resort: the workers exited once, and came back with only that shard stopped.

## Agreeing on the record

A timeout cannot become an error row, since a slow replica would then differ. So the replica only stops, and a skip is a committed decision.

- **Identity.** Offsets do not survive sorting, folding and spilling, so a record is the hash of what the callback can read. The hash is computed only in a shard that has a decision.
  The cost is that equal records are skipped alike.
- **The third replica** may have passed the record, with a checkpoint and uncommitted output. The checkpoint's fingerprint counts the decisions, and a decision lists the replicas that had stopped.
  Any other replica copies a checkpoint.
- **The failed run's memory** may be held by the component's fields. The replica therefore restarts once from its checkpoint, and stops before the callback.

## The corrected jar

The first idea was to make all replicas adopt one stopped replica's checkpoint. That depends on one disk, and in mode `ARRIVAL` the others may have committed rows beyond it, which a jar
with other results would have duplicated. The switch point is instead the maximum of the stopped replicas' frontiers: no one has passed the record, and one of them has computed every committed row.
