# A paused replica never installed its checkpoint

Found by the simulator, in `ShortDiskTest`.

**Symptom.** Two replicas of a sealed shard waited for disk space, at the output offsets 8 and 10, while the third was at 19. Each had a complete checkpoint that would have freed space, and never installed it.

**Cause.** A vote names only the sender's end. A replica that is behind can compare it only once it gets there, and no peer had happened to vote at 8 or 10.

**Fix.** A replica that matches an uncommitted vote of a peer behind it also votes for that offset. Earlier releases accept such a vote. On a short disk, a replica without new input now also takes a checkpoint if that releases files, such as the inputs of a compaction.

**Cost.** At most one more vote in a message.

**Test.** `RecoveryTest.pausedReplicaCommitsTheEntriesThatItsPeersHavePassed`. The checkpoint for obsolete files has no test of its own.
