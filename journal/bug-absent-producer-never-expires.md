# A producer that never connected held every window open

The project's audit found it: `audit/audit.py run --rate 1000` closed no window. `b34eadf1` did not have the bug.

**Symptom.** The declared producer `absent` never expired, against failure scenario 3.

**Cause.** The [fix for declared Kafka partitions](bug-kafka-declared-partition.md) took any declared member without a timeout for an import. The audit's Java producers use `withoutSessionTimeout()`, which must affect only their own names.

**Fix.** Unopened members wait only beside a declared member whose name is also reserved, as an import's are. A first import reserves its names as soon as it has opened them, so a slow broker cannot use up the timeout of the others.

**Rejected.** Storing the owner at the join would let a mistaken import take the name of a running application.

**Limit.** Beside an import, a dead server that never connected still looks like a partition, and an operator must remove it. An import that is killed between opening and reserving counts as not started.

**Test.** `UnopenedMemberTest.expiresBesideAnUnreservedMemberWithoutTimeout`. The other two tests of that class now reserve their name as an import does; the first had asserted the bug.
