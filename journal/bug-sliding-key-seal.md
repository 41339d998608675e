# A key-range seal releases no sliding window or interval join

Found by an independent, model-run test of placement. Case: `sliding-window-ignores-key-seal`.

**Open.** No fix was attempted.

**Symptom.** After the merchants 0 to 99 are sealed, their tumbling hour is emitted, but their sliding windows wait for all other keys.

**Cause.** `TimeRangeRule` drops the keys of each term. `InputProgress`, its stored time, `SlidingLogic` and `PaneMerger` all keep one time for all keys, so a fix needs progress for each key range in each of them. The interval join may need only the keys in its wait terms.

**Test.** `system-tests/known-bugs/sliding-window-ignores-key-seal`, which is expected to fail.
