# A resharding waited 120 s for a stopped shard

**Found by** an independent, model-run test.

**Symptom.** If a shard stopped at a poison record just after a resharding had begun, the command waited for two minutes, and then reported a timeout without the record.

**Cause.** Only the start of a resharding checked for stopped shards.

**Fix.** The leader repeats that check for the resharded stages in every phase, and cancels with the alarm's text.

**Cost.** A skip within those two minutes no longer lets the resharding continue. The command must be repeated.

**Replacements** had the same fault, and paused all outputs until their `--timeout`. They repeat the check while they wait. That includes the automatic switch of rules.

**Test.** `PoisonChangeTest.changeThatMeetsAPoisonRecordIsCancelledWithItsAlarm`.
