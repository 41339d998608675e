# A leader with a stalled disk stopped all seal steps

Case: `stalled-leader-disk`, from an independent, model-run test of the logs. While fsync did not return on the leading controller, no
window closed, and the status stayed healthy.

**Cause.** A Ratis leader commits nothing beyond its own synced index, but keeps sending heartbeats, so no follower starts an election.

**Fix.** `RatisServer.checkLog` notices that the leader's synced index has stood behind its log for 5 s, and suspends its outgoing calls until it
moves. The followers then elect another leader. Asking Ratis to step down was rejected, because that may need the disk.

**Cost.** An fsync of more than 5 s on the leader causes an election. With only two voters, the status then reports that no controller leads.

**Test.** `RatisRecoveryTest.aLeaderWithAStalledDiskIsReplacedAndRejoins`.
