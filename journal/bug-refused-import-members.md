# A refused Kafka import left members without a timeout

A model-run review suspected it, and a test with a real broker confirmed it.

**Symptom.** The import was refused because `produce` had used the name `0`. The name `1` stayed a member, which no timeout removes.

**Cause.** The import opened all its producers before it validated any name.

**Fix.** It first checks the sequence numbers that the controllers know. It then opens and checks members without a timeout, then other members, and
new names last.

**Rejected.** Removing the names afterwards: a producer's credential may not, and the names of an import that has committed offsets must keep their windows open.

**Cost and limit.** One more call for each partition at the start. The controllers do not know the sequence numbers of a session that is still in its
first segment. A mistaken import then still opens the present members among its names, which keep no timeout until their next session.

**Test.** `KafkaTest.importThatIsRefusedForAUsedNameAddsNoMember`.
