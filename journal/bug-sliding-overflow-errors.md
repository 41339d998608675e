# A record with an extreme time appeared in `errors` once for each sliding window

A model-run review of the code found it.

**Symptom.** A record near the least or the greatest timestamp caused up to 1,440 equal `OVERFLOW` rows, which named only its group. It also counted in its other windows.

**Cause.** The bounds were checked when a window closed, where its records are no longer known.

**Fix.** Under the rules `V3`, the time is checked when the record arrives. The record goes to `errors` once and counts in no window, as one whose argument fails.
A feed does not combine a batch with such a record. Earlier deployments must reproduce their output, and keep the old errors until they are replaced, as do windows that they have opened.

**Rejected.** One error for each pane needs no change to feeds, but reports several records as one.

**Cost.** Two comparisons for each record, not measured.

**Test.** `SlidingAggregateTest.recordWithOverflowingWindowsIsOneError`. The test of the old errors now runs under `V2`.
