# An election left the member of a rejected request

A model-run review of the producer groups found this.

**Symptom.** If the leader changed between the join of a gateway's request and its withdrawal, the name stayed a member, and held windows open until its timeout (promise 8).

**Cause.** Only the leader's memory had the state before the join.

**Fix.** The join stores it in `ProducerRecord.stateBeforeJoin`. An explicit join, or a late event that returns an expired name, clears it.

**Rejected.** The gateway could send that state with its withdrawal, but a new leader would then remove a member that an operator had added meanwhile.

**Cost.** One more commit for the first explicit join of such a member. At feature level 4, the state is still only in memory.

**Test.** The cases `newLeader...` of `WithdrawnJoinTest`.
