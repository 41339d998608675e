# Imports with different share counts that started at once wrote dead letters twice

Known since [shares were built](kafka-shares.md), and then reproduced with real processes.

**Symptom.** The shares 0/1 and 0/2 were started together on a topic with 10 malformed records. One of five rounds ended with 20 dead letters.

**Cause.** An import found the others only by the labels of committed offsets. Before a first commit, both read the same offsets and neither fenced the other.

**Fix.** An import registers its transactional id, lists Kafka's transactions, fences the ids of all overlapping shares, and only then reads the offsets. Of two imports, at least one lists after the other has registered, so it reads the offsets after the other's last commit. Five rounds then had 10 dead letters each. The labels remain for brokers before Kafka 3.0, which have no such list.

**Rejected.** Committing a claim before reading: the second claim overwrites the first, so neither import need see the other. A transactional id that all shares take as a lock while they start: shares that do not overlap would abort each other's starts.

**Cost.** A start sends one request to every broker, and fails if a listed broker does not answer. Both imports may exit, as in two of the five rounds.

**Test.** `KafkaShareTest.fencesAnOverlappingShareBeforeItsFirstCommit`.
