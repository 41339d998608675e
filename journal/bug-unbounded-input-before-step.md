# All windows before a step had to fit the heap at once

Cases: `single-seal-exhausts-worker-heaps`, `late-seal-drains-read-ahead`, `late-seal-behind-stage-ends-all-workers`, `ordered-stage-ignores-memory-limit`, `unordered-backfill-exhausts-heaps`. Found by independent, model-run tests of the engine and the workers.

## How it showed

A backfill with one seal at its end, or a producer that sealed late, ended all workers, mostly again after each restart. Every single window was small.

## Cause

The only limit on window state was to read no more than the next step needs. That is unbounded if one mark closes many windows, if the mark arrives behind what was read ahead, if an upstream stage has run ahead of its markers, or if cuts name the input.

## Fix

Idle windows move to disk. `WindowSpiller` writes the least recently used ones in the block format of snapshots, and a table loads a window when a row or its close reaches it. A checkpoint copies those blocks, and a restore spills too. Buckets of an interval join are windows for this purpose. No protocol changes, and no result can depend on a spill.

A shard that stops reading also discards what it has read ahead, and then requests only the ranges of its steps.

That failed for input whose every batch touches all windows, because none became idle. Above the limit, `WindowSortingEngine` now collects such batches in a spilling buffer and applies them by window. They count as one unfinished chunk, so no peer takes their missing output for a mismatch, and no checkpoint holds them.

## Rejected, failed and left open

The first plan was to bound the input: to split marks in the controller, and to limit how far sequencers and upstream stages lead their readers. That takes three protocols, and each new wait needs its own exception against deadlock.

At first, a new engine deleted the scratch files of its directory. But a replacement tests codecs with a second engine there, so the replica now does that.

Sorting each batch alone would load all windows for every batch. An ordered stage may not reorder its input. A stage with a join could, but its sorted rows would need the slices that bound its output; that was not built.

Windows that are in use cannot spill. So such input in those two kinds of stage, one window beyond the heap, and an interval join whose interval is below one second must still fit if one step or cut covers them. Each window also keeps 640 bytes in memory.

## Cost

A spill or a load of a window is one call on the event loop. An ordered stage keeps reading behind a stalled producer, so its checkpoints grow until the disk is short. While window state is above its limit, each step costs a round trip to the feed's servers, and the output of unordered batches waits for up to a second, or for twice the time of a pass over the windows.

## Test

`WindowStateLimitTest.windowsThatOneStepClosesSpillWithoutChangingTheOutput`; in `WorkerBackpressureTest`, `windowsThatExceedBothHeapAndJournalSpillAndSurviveARestart`, `backfillWhoseBatchesSpanAllWindowsSpills`, `partialResultsThatAreSortedByWindowCountOnce` and `lateSealDoesNotTakeWhatWasReadAhead`.

Windows that are in use [spill since a later fix](bug-backfill-in-unordered-stages.md).
