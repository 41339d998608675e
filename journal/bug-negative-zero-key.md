# An upgrade from 0.1.0 split the key -0.0

**Cases.** `upgrade-splits-negative-zero-key`. An independent, model-run test of upgrades found it.

**Symptom.** Events with the `float64` key -0.0 from before and after the upgrade formed two groups. A computed key was split in the same
way at the first replacement.

**Cause.** Clients and the later rules turn -0.0 into 0.0, but the state and the logs of release 0.1.0 keep it.

**Fix.** A deployment of 0.1.0 with a `float64` key or distinct count switches to the present rules by itself. The restore normalizes its waiting
and held rows, and moves each partition of -0.0 to 0.0 (`ZeroKeyMerger`). Where both exist, their state is merged. A normalized event must not reach the old
rules, so sources with a `float64` field admit no producer until the switch has ended or failed, or for a minute.

**Rejected.** Normalizing restored keys and old logs without a barrier changes replayed output, which stops the replicas. Keeping -0.0 in
clients while the old rules are active would split the key for every deployment that release b34eadf1 has already continued, and does not
help computed keys.

**Cost.** Those producers wait once, and the restore visits each table with a `float64` key once more.

**Test.** `NegativeZeroKeyTest`; `RuleUpgradeTest.producerOfFloatKeysJoinsAfterTheSwitch`.

**Still open,** with an expected failure in `system-tests/known-bugs`: `upgrade-leaves-both-zeros-split`. A group that 0.1.0 had already
split stays split in a custom component, whose states have no general merge, and in a `latest` or interval join. Merging those two by time was not attempted.
