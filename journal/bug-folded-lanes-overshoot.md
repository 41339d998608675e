# One call exceeds the limit of window state

**Case.** `folded-lanes-overshoot-window-limit`, found by an independent, model-run test of the memory limits.

**Open.** No fix was tried.

**Symptom.** With `count(distinct)` over 1,200,000 long keys in one window, workers with 512 MiB ran out of heap. The totals of all runs that finished were right.

**Cause.** A heap dump showed 210,000 rows between two searches for spillable windows. By reading, `FoldedLanes.applyAllLanes` applies a sixteenth of the heap in rows at once, and each row grows in each table.

**Test.** The case, in `system-tests/known-bugs`.
