# A resharding, a switch of rules and a backtest forgot skips

Cases: `resharding-forgets-skip` and `backtest-stops-at-skipped-record`, from an independent, model-run test, which also suspected the switch of rules. The simulator confirmed that.

**Symptom.** After `skip-record` and a resharding or an automatic switch of rules, an equal record stopped the new shard. A backtest of the deployed jar failed at the skipped record.

**Cause.** Decisions are stored by stage and shard, and nothing read them for another shard.

**Fix.** The transaction that places the new shards stores `PoisonDecisions.inheritedSkips`: the records of all skips of equal records in the stage's components. `Replacement.keepsSkips` marks the automatic switch;
an operator's replacement still ends all skips. A backtest with the deployed jars applies the skips of the active version, and one record for each skip of a single record.

| Rejected | Why |
|---|---|
| Copying the decisions | Their points and stopped nodes belong to the parent. A replica outside those nodes would discard its state |
| Letting a child read its parents' decisions | A child of 0.4.0 may have processed an equal record, and must reproduce that output |
| Skipping in a backtest only what fails there | The result would depend on the machine |

**Cost and limits.** Two fields of feature level 5; a resharding at level 4 inherits nothing. A backtest lacks the skips of replaced versions, whose jars are unknown.
It also skips an equal record that the cluster had processed before the skip, which takes a callback that only sometimes exceeds its limit.

**Tests.** `PoisonChangeTest`, `BacktestSkipTest`.
