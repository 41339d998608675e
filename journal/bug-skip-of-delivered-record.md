# A delivered record could be skipped

A model-run review suspected it; a test with scripted workers confirmed that the leader accepted the decision.

**Cause.** Replicas of an unordered shard that had all stopped at different records all counted as stopped at each of them. "All" meant the live ones.
With one replica down, `skip-record` accepted a record that the absent replica and the second one might have processed and delivered.

**Fix.** A skip needs two replicas that have stopped at that record. The first fix kept the rule for three different stops, but two of those may also have passed the third's record, as when stacks overflow at different depths. A corrected jar is still accepted then.

**Sibling.** A change of timing made `PoisonRecordTest` hit a split of two against one. The first alarm advised skipping the minority's record, which is
rightly refused. The majority's alarms now come first.

**Cost.** Two replicas that stop at different records wait for the third. If all three differ, the operator must correct the jar or let the workers try again.

**Test.** `PoisonDecisionTest`.
