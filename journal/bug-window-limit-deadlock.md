# A shard waited for a seal that could not come

Cases: `closed-windows-block-reader`, `large-window-deadlocks-producer`. Found by independent, model-run tests of the engine and the workers.

## How it showed

A stage never answered a query after its sealed input had ended. A producer timed out on a day's events, although their state fitted the heap.

## Cause

At 5/16 of the heap, a shard read nothing until a step arrived. It counted closed windows that are kept for an unsealed reader, which no step frees. And the seal could be behind events for which the full journal had no space.

## Fix

Retained windows do not count, and an input that no step awaits is always read. Replies to probes say whether the server's journal is full. The shard then reads on, spilling idle windows, until those in memory take half the heap. There it waits with an alarm that names the remedies.

## Rejected, failed and left open

Never stopping for the earliest window would leave the deadlock for two windows. Reading on after a timeout would give up the limit for every stalled producer.

## Cost

A field in `ProbeReply`, in wire version 7.

## Test

In `WorkerBackpressureTest`: `closedWindowsDoNotStopTheirUnsealedReader`, `windowWhoseInputExceedsTheJournalCloses` and `oneWindowThatExceedsBothHeapAndJournalRaisesAnAlarm`.
