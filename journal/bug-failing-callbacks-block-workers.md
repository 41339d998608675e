# Failing callbacks blocked all workers

**Case.** `failing-callbacks-block-all-workers`, from an independent, model-run test of [the fix that undoes changes in objects](bug-changed-object.md), which caused it.

**Symptom.** A component kept 300,000 ids in a `HashSet`, and threw for each of 20,000 duplicates. After 143 s neither its sink nor an unrelated one had a record, and the status showed all workers as down.

**Cause.** Every failure after `getObject` decoded the whole object, although nothing had changed. One call of the engine applied thousands of rows, so the event loop sent no heartbeat meanwhile.

**Fix.** It has two independent parts.

- The classes of deployed jars report each instruction that may change an object (`MutationInstrumentation`). Every call counts as one, unless its target is instrumented too, or is a listed query of a JDK collection or value class (`CallEffects`). A failure without a report since its first `getObject` decodes nothing. This assumes that the JDK's `equals`, `hashCode`, `toString` and comparisons change nothing.
- `CallbackQueue` passes rows to custom components in parts, and queues the rest once a call has decoded 2 MiB. Steps, settlements and all input drivers apply the queue in slices. The alarm of a stalled shard names its components.

Neither changes a byte: an unchanged object equals its restored copy, and output is rebatched. With a component that changes the set before it throws, the workers stay live and the unrelated sink has its record.

**What failed.** The verifier's class loader instrumented the tracker itself, which overflowed the stack.

**Rejected.** Comparing encodings also takes time in proportion to the object. Stopping the shard at a time limit would turn slow pipelines into stopped ones. A replica's own alarm would make the controllers treat it as stopped.

**Streams.** A read through a stream at first counted as a change. A sequential stream that the callback has taken from a listed collection now counts as a query, if each function passed to it is a lambda or a read-only method reference that is created directly before the call. `set::remove` would run without instrumentation, and still counts as a change.

**Remains.** A failure that has changed the object, or has made an unlisted call, still costs a decoding, and delays its shard (`SlowRollbackTest.knownBugEachFailureDecodesTheWholeObject`). An undo log of the changes would avoid that, but the JDK's collections are not instrumented, and the next callback needs the restored object, so failures cannot share a decoding either. So does every failure in a process that has loaded a class that cannot be instrumented. Timers, closes and rows that a restore applies are not queued.

**Cost.** A store beside each assignment and unlisted call in component code. Once a shard has seen an object of n bytes, its custom components get at most 2 MiB / n rows at a time. Neither was measured.

**Tests.** `MutationTrackingTest`, `CallbackQueueTest`, `SlowRollbackTest`.

## Cheaper undoing: two prototypes

Both were standalone programs on a `HashSet`, and neither was built into the runtime.

| Idea | Result |
|---|---|
| Keep a decoded copy, and clone it after a failure | With 300,000 ids, 7 to 12 ms instead of 18 to 27 ms for each failure. 20,000 failures would still take minutes, with twice the heap, and only the JDK's collections can be cloned |
| Undo each change of a collection by its inverse | Adding a 13th element and removing it changes the order of iteration, because the table stays larger. It also needs an inverse for every method, view and iterator, and for every field and array |
