# Imports with different share counts that started at once wrote dead letters twice

Known since [shares were built](kafka-shares.md), and then reproduced with real processes.

**Symptom.** The shares 0/1 and 0/2 were started together on a topic with 10 malformed records. One of five rounds ended with 20 dead letters.

**Cause.** An import found the others only by the labels of committed offsets. Before a first commit, both read the same offsets and neither fenced the other.

**Fix.** An import registers its transactional id, lists Kafka's transactions, fences the ids of all overlapping shares, and only then reads the offsets. Of two imports, at least one lists after the other has registered, so it reads the offsets after the other's last commit. Five rounds then had 10 dead letters each. The labels remain for brokers before Kafka 3.0, which have no such list.

**Rejected.** Committing a claim before reading: the second claim overwrites the first, so neither import need see the other. A transactional id that all shares take as a lock while they start: shares that do not overlap would abort each other's starts.

**Cost.** A start sends one request to every broker. Both imports may exit, as in two of the five rounds.

**Test.** `KafkaShareTest.fencesAnOverlappingShareBeforeItsFirstCommit`.

## One unreachable broker kept every import from starting

A cost of that fix, reproduced with a broker that advertises a closed port: the start failed after 60 s with `Timed out waiting for a node assignment`.

**Cause.** The list needed every broker, although only an id's coordinator knows it. It was also requested only once, from the brokers that were listed at that moment.

**Fix.** `TransactionLister` needs the answers of the brokers that lead a partition of `__transaction_state` before or after the query. It repeats the query with new metadata, for about 2 minutes, so it outlasts the replacement of a dead coordinator.

**Rejected.** Starting without a coordinator's answer, or without the list if all offsets name this share: an overlapping import that starts at the same time would go unfenced.

**What remains.** A start fails, and names the broker, while a coordinator is unreachable for the import but live for Kafka. Without `Describe` on that topic, every listed broker counts as a coordinator.

These ways to do without that coordinator were compared by reading, and not built:

| Option | Why not |
|---|---|
| Ask only the coordinators of the ids that could overlap | Every count up to the number of partitions is possible, and those ids hash to all coordinators |
| Each import claims its count in a second consumer group | That group's coordinator becomes necessary for every start, and may be the same broker. Imports of 0.4.0 claim nothing, so the list would stay too |
| Open the producers before reading the offsets, and confirm their sessions inside each transaction | It needs no list, and is the likely fix. But each commit would wait for a round trip of every partition's log, also under backpressure |

**Test.** `KafkaUnreachableBrokerTest`, which also has the expected failure. The repetition after a coordinator's death has no test.
