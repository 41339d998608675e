# A threshold placed `none` depended on order after a new `when`

**Cases.** `changed-count-threshold-depends-on-order`. An independent, model-run test of replacements found it.

**Symptom.** After `count(distinct country) = 5` became `= 2`, a card with two countries crossed only if its next record
had a known one.

**Cause.** That form is confluent because the count passes every value from 0. Inherited state may start at the value.

**Fix.** The plan lists such thresholds, and they also test `when` on the state before each record. A group that
satisfies it crosses at its next record in any order. Records that no `FILTER` includes still do not reach a threshold,
in any order.

**Rejected.** Crossing at the switch would apply the new `when` to earlier records alone.

**Cost.** A second evaluation of `when`, only in thresholds that were changed.

**Test.** `ChangedLogicTest.groupThatSatisfiesANewConditionCrossesInEveryOrder`.
