# A late append could make a follower forget the third voter

A model-run review of Ratis's behavior suspected it ([library-assumptions.md](library-assumptions.md)). The loss itself was not reproduced: a test that replayed an old append after the admission
passed without the fix, because Ratis rejects an append that starts at or below the follower's commit index. The window is therefore
only the time until the follower learns that this append is committed.

**Cause.** A Ratis follower forgets its configurations from the first index of every append, also of a duplicate that truncates nothing.
`findPartner` could then see two voters after a third had been admitted. If the follower was cut off and the leader lost its
disk, the two would found a group from the follower's short log.

**Fix.** Call ids rise within a session, and `NetworkRaftRpc` refuses an append that arrives after a later one of the same sender.

**Cost.** None: the sender has already given up such a call.

**Test.** `RatisRecoveryTest.anAppendThatArrivesAfterALaterOneDoesNotReachRatis` checks the refusal, not the loss.
