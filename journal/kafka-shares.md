# Dividing a Kafka topic among imports

One import process read all partitions of its topic. Several must divide them without a lost record, a repeated dead letter, or a window that closes before one of them has started.

| Option | Verdict |
|---|---|
| Kafka's group rebalancing | Not built. It would add failover, but a partition's start checks, its producer session and its outstanding slice would have to move at any poll |
| A consumer group for each share | Not built. Another count would lose the offsets |
| A transactional id for each partition | Not built. It fences exactly, but needs a producer and a transaction for each of 120 partitions |
| **`--share INDEX/COUNT`, with one group and a transactional id for each share** | Chosen |

The cluster already fences an earlier session of each partition, so events are saved once under any mix of shares. Dead letters and offsets need Kafka's fencing.
Each committed offset names its share, and a starting import fences the shares that it finds on its partitions. `KafkaShareTest` goes from two imports to one while they run, and then to three.
An import that has not made its first commit is not found that way. It is found in [Kafka's list of transactions](bug-kafka-simultaneous-shares.md).

A share cannot open the producers of the others, which would fence them, so it requires that they are declared. The first version also required `session_timeout: never`.
That was needless: an import already waives the timeout for the unopened members of its group.
