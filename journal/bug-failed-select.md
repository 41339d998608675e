# A failed `select` suppressed the hold of its group

Found by an independent, model-run test of suspected losses. Case: `failed-select-suppresses-hold`.

**Symptom.** The crossing payment had a quantity of 0, so `amount / quantity` failed. A later valid payment of 5,000 placed no hold.

**Cause.** `ThresholdLogic` marked the group as crossed before it evaluated `select`. The oracle had the same mistake, so the differential test agreed.

**Fix.** Under rule version 3, a record crosses only if its `select` succeeds. A `select` that is constant in the group still fails once: no record could succeed, and such a threshold may be placed `none`, where the number of failures must not depend on the order.

**What failed.** The first fix missed `RelevantRows`, which drops the rows that cannot change `when`. Such a row can now cross. An independent, model-run test of the fix found that (`failed-select-retry-is-filtered`).

**Cost.** `select` is evaluated twice for the records that may cross. A threshold whose `select` can fail gets all its rows.

**Test.** `ThresholdFailureTest.laterRecordCrossesAfterAFailedSelectUnlessThePlanIsDeployed`.
