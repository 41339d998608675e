# A late append made a follower forget the third voter

A model-run review of Ratis's behavior suspected it ([library-assumptions.md](library-assumptions.md)). It was reproduced with real Ratis servers on
an in-process network, not with separate processes.

**Cause.** A Ratis follower forgets its configurations from the first index of every append, also of a duplicate that truncates nothing.
`findPartner` then saw two voters after a third had been admitted. If the follower was cut off and the leader lost its
disk, the two founded a group from the follower's short log.

**Fix.** Call ids rise within a session, and `NetworkRaftRpc` refuses an append that arrives after a later one of the same sender.

**Cost.** None: the sender has already given up such a call.

**Test.** `RatisConsensusTest.aLateAppendDoesNotMakeAFollowerForgetTheThirdVoter`.
