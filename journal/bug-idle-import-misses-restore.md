# An idle Kafka import did not notice a restore

An independent model-run test found it. The cluster was restored while an import ran on a topic without new records. The sink had 100 of 200 acknowledged records, the consumer group had no lag, and nothing reported the loss.
Kafka's retention could then have made it permanent.

**Cause.** The import learned of a fenced session only from the outcome of records that it had sent.

**Fix.** It checks the sessions of its idle partitions after each commit, once a second. It then exits, and its next start names the offsets to set.

**Test.** `ImportSchedulerTest.idlePartitionReportsTheEndOfItsSession`.
