# Python could not look up a NaN or infinite key

A lead from an independent model-run test, reproduced on real processes.

**Symptom.** `table.get(float("nan"))` failed with `INVALID_REQUEST`, although the same client had saved that key.

**Cause.** Python writes the bare tokens `NaN` and `Infinity`. The gateway accepted them in events, but not in the bodies of lookups and seals.

**Fix.** It accepts them in every body. Quoting them in the client was rejected, because it would not help a client of 0.4.0.

**Cost.** None.

**Test.** `test_keys_may_be_nan_or_infinite` in `python/tests/test_lookups.py`.
