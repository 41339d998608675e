# A removed `avg` placed false holds for waiting records

**Case.** `removed-average-places-false-hold`, found by an independent, model-run test of the fixes. No release has this bug: it came with 80c6698e.

**Symptom.** A replacement removed `avg(x)` and kept `sum(x)`. A waiting record then saw the average 120 for two payments of 60.

**Cause.** Later records skip the accumulators that only earlier definitions need. An average shares its sum with `sum(x)`, so they skipped only its count.

**Fix.** If a definition needs either part of an average, its records enter both.

**Cost.** One more accumulator stays in use.

**Test.** `RecordVersionsTest.removedAverageHasTheSameRowsInItsSumAndCount`.
