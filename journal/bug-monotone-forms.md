# Monotone thresholds got a sequencer

Found by an independent, model-run test of placement. Case: `monotone-threshold-gets-sequencer`.

**Symptom.** `sum(amount) / 100.0 >= 5000`, `count(*) <> 0` and `count(*) NOT IN (0, 1)` were placed `order`, with a false reason.

**Cause.** All `float64` arithmetic had no direction and counted as failing. The range analysis took every `<>` and `NOT` as possibly true at a count of 0.

**Fix.** Under rule version 3, `FiniteFloats` bounds the magnitude of arithmetic on integers and constants. A finite bound excludes NaN and failures, and rounding keeps the direction. Negations are moved into the comparisons before the test at 0.

**Not changed.** Arithmetic on a `float64` field, which may be NaN, still needs an order.

**Cost.** None.

**Test.** `MonotoneFormsTest`, with order-sensitive neighbours of each form.
