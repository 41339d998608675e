# A delivered record could be skipped

A model-run review suspected it; a test with scripted workers confirmed that the leader accepted the decision.

**Cause.** Replicas of an unordered shard that had all stopped at different records all counted as stopped at each of them. "All" meant the live ones.
With one replica down, `skip-record` accepted a record that the absent replica and the second one might have processed and delivered.

**Fix.** The rule needs all three replicas.

**Sibling.** A change of timing made `PoisonRecordTest` hit a split of two against one. The first alarm advised skipping the minority's record, which is
rightly refused. The majority's alarms now come first.

**Cost and limit.** Two replicas that stop at different records wait for the third. If all three differ, the leader still cannot tell whether two of them have
passed the third's record. That takes a record that fails on one machine only and two further poison records at once.

**Test.** `PoisonDecisionTest`.
