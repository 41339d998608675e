# A source whose clock was ahead never sealed

**Case.** `kafka-import-never-seals-with-clock-skew`, found by an independent, model-run test of the connectors.

**Symptom.** With timestamps 1 s ahead of the importer's clock, every record was saved and no window closed.

**Cause.** Automatic seals discarded each time that was in the future when its event was saved. An import that keeps up saw no other.

**Fix.** `EventTimeTracker` keeps future times, the highest of each 100 ms and at most the earliest 4,096, until the clock has passed them. A time then counts unless its seal would make the latest saved event late.

**Rejected.** Clamping to the clock lets one wrong timestamp close the windows of a backlog. Counting every time that the clock has passed does the same, only later.

**Cost.** None in formats. The pending times belong to the session: a command that ends before they are due does not seal them, and `produce` on files still ignores the times after its start.

**Test.** `EventTimeSealTest`.

**Still open,** with an expected failure in `system-tests/known-bugs`: `future-times-lost-at-exit`.
