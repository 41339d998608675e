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

## After a power loss

The case `skip-after-power-loss` showed that limit.

**Fix.** A replica votes for a row, by appending or confirming it, only after it has synced a frontier that includes the row's input (`OutputGate`). Each committed row has two votes, so any two stopped replicas include one that remembers it. Writes alternate between two files, so a torn one loses no frontier behind a vote. Processing continues during a sync, and the next sync covers all output since. A writer whose disk stalls counts as behind, and a standby takes over.

**Limit.** Output of an unfinished chunk or step is held too, unless it exhausts the credit of 262,144 rows or 16 MiB, or the disk has no space to spill. No frontier can describe a part of a chunk. Recording the whole chunk instead would refuse both the skip and a corrected jar for a poison record later in it. Holding everything would spill a join's whole burst.

**Cost.** A sync in the latency of each output of an `ARRIVAL` stage with a custom component. It was not measured. A shard without output no longer writes its frontier.

**Test.** `UnorderedSkipTest.deliveredRecordThatFailsAfterAPowerLossCannotBeSkipped` and `stalledDiskOfOneWorkerDoesNotHoldOutput`. The case deleted the file, which a power loss does not do to a synced one. It passed on real processes once it reset the files to their contents at the last completed `fdatasync` instead.

## Within a burst

A simulated cluster confirmed that limit, with a step that emits 800,000 rows.

**Fix.** The output of an unfinished chunk or step is always held, and spills beyond its memory. Only a replica that has no disk space for the rest releases it earlier.
It then records the whole chunk or step as processed, so every vote is covered by a synced frontier.

**Cost.** Such a burst is written to disk once, and its first row waits for its last. If a poison record follows in a burst that was released for lack of disk space, both a skip
and a corrected jar are refused, as for a delivered record.

**Test.** `BurstSkipTest`. No test covers the release without disk space.
