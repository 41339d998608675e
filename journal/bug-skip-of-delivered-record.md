# A delivered record could be skipped

A model-run review suspected it; a test with scripted workers confirmed that the leader accepted the decision.

**Cause.** Replicas of an unordered shard that had all stopped at different records all counted as stopped at each of them. "All" meant the live ones.
With one replica down, `skip-record` accepted a record that the absent replica and the second one might have processed and delivered.

**Fix.** A skip needs two replicas that have stopped at that record. The first fix kept the rule for three different stops, but two of those may also have passed the third's record, as when stacks overflow at different depths. A corrected jar is still accepted then.

**Sibling.** A change of timing made `PoisonRecordTest` hit a split of two against one. The first alarm advised skipping the minority's record, which is
rightly refused. The majority's alarms now come first.

**Cost.** Two replicas that stop at different records wait for the third. If all three differ, the operator must correct the jar or let the workers try again.

**Test.** `PoisonDecisionTest`.

## After a restart in mode `ARRIVAL`

A model-run review noticed that only a computed log tells a restarted replica what it has processed before. A simulated cluster confirmed it: three workers delivered a record, restarted, failed on it, and offered it for a skip.

**Fix.** A replica with custom components stores its frontier after each quantum (`ProcessedInput`). If it fails before it has reached that frontier again, it repeats exactly that input. A failure there does not count as a stop.

**Rejected.** Storing it at each tick failed the test, whose workers restart at once. Unmatched rows in the output log prove nothing: with several producers, each replica may lack rows that the other two have committed. A sync before each confirmation would add a disk write to the latency of every such output; it was not built.

**Limit.** A power loss erases what the kernel had not written, and a kill the running quantum. If two replicas forget a record and then fail on it, it can still be skipped.

**Cost.** A small write for each quantum of such a shard, which was not measured, and up to one more `callback_timeout` before the stop.

**Test.** `UnorderedSkipTest.deliveredRecordThatFailsAfterARestartCannotBeSkipped`.

**Still open,** with an expected failure in `system-tests/known-bugs`: `skip-after-power-loss`.
