# One call of an engine in a step or a cut kept all its output in the heap

**Cases.** `sealed-join-fan-out-exhausts-worker-heaps`. An independent, model-run test of the workers found it. A join placed `order` and a
custom component that emits 5,000 records for each one did the same.

**Symptom.** 600 left rows that matched 5,000 right rows each ended all workers with 512 MiB, again at each restart.

**Cause.** A replica checks for space only between calls of its engine. A call takes some thousand input rows, whatever they emit, and the
journal queues entries in the heap until the call returns. A custom component also collected the output of up to 1,024 callbacks.

**Fix.** Once the journal is full, a computed log puts further entries into scratch files (`SpilledEntries`) and appends them as space returns.
Until then the replica calls no engine and takes no checkpoint, so a restart just computes them again. Entries are encoded before they are
queued, so their bytes and those of earlier releases stay the same. A custom component passes its output on after the callback that reaches 1 MiB.

**Rejected.** Slices that follow the output, as in [mode ARRIVAL](bug-unbounded-arrival-output.md), do not bound a busy key that follows quiet
ones, and each phase of a step and each driver would need them. Operators that stop within a row would have to keep their slots across spills.

**Cost.** Such output is written twice, and needs disk space for one call. Without that space, the shard stops with an alarm once an eighth of
the heap waits. The call still holds the event loop. The output of a single callback must fit the heap, because a failure discards it.

**Test.** `ComputedFanOutTest`, `CustomFanOutTest`. On real processes, 30 million pairs passed with a heap of 512 MiB and a journal of 256 MiB.
