# `--baseline` accepted an order key that had lost its fields

Found by an independent, model-run test of the core. Case: `baseline-misses-lost-key-fields`.

**Symptom.** An order per merchant and card became an order per `is_refund`, and the command exited with 0.

**Cause.** `Baseline` reported only a new key that is a strict subset of the old one.

**Fix.** It reports every key that lacks a field of the old one.

**Cost.** Renaming a key field of an ordered component needs a new baseline.

**Test.** `ReportTest.baselineFailsOnMoreCoordinationOrGrowingState`.
