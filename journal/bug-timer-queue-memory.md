# The timer queue grew with the input

Cases: `cleared-timers-fill-heap`, `timers-retain-key-strings`. Found by independent, model-run tests of the engine and the workers.

## How it showed

Workers ran out of memory with a checkpoint of a few hundred bytes, or of 2.6 MB.

## Cause

An entry of a cleared timer left the queue only when event time reached it. Each entry also kept the string dictionary of its whole batch.

## Fix

An entry keeps only its own key. When the queue has more than twice as many entries as the table has partitions, plus 4,096, it is rebuilt from the table, as after a restore.

## Rejected, failed and left open

Removing an entry at each `clear()` would need an indexed heap, and a position in every slot.

## Cost

A rebuild is one call, proportional to the partitions. At least as many timers have been set since the last one.

## Test

`TimerMemoryTest`.
