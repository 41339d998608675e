# Three more ways for one record or jar to end all workers

Independent model-run tests found each.

## A checked exception of a codec

A codec that let `ClassNotFoundException` escape, as any in Kotlin can, ended every worker at each start, so no corrected jar could reach the shard. The callers of codecs caught different lists of exceptions, and `ShardHost` a fourth.

`GuardedCodec` now wraps a component's codec where it is declared. It turns undeclared exceptions, plain errors, and a failed allocation in a heap with space into an `IOException`. `ShardHost` stops the shard for any failure but a disk error or a full heap, which also
covers `merge` and `configure`. A codec that loops was [aborted only later](bug-looping-codec.md).

Test: `PoisonRecordTest.correctedJarResumesAShardWhoseCodecFailsOnItsOwnState`.

## `subList(...).clear()` of a list slot

Each of 10,000 removals moved the rest of the range, and the runtime's collections had no abort point. `StoredList.removeRange` now moves the shorter side once, and each read of a page polls for an abort, so any long operation stops only its shard.

Test: `CollectionSlotTest`.

## Callbacks that allocate in several workers of one process

Each thread could retain half of the free heap, so three filled it before any was aborted. The first to get the `OutOfMemoryError` then found the heap full of the others' objects, and ended the process.

The long callbacks of a process now share that half. One that still runs out of memory waits for the others to end before it judges the heap, and the watchdog survives the error.

The first version failed 3 of 86 runs of its test on a busy machine. The watchdog's first long tick initialized `BigDecimal`, through `Duration.dividedBy`, and met the full heap there, which left that class unusable.
It now uses integers, and initializes the rest before the first callback.

**Cost.** A callback that allocates much garbage beside a runaway one can be aborted with it. Another thread of the process can still meet the full heap if the watchdog is late.

Test: `SharedHeapTest`.
