# Slow or stalled disks left the controllers without a leader

An independent, model-run test saw the first case once, and a model-run review suspected the second.

| | Every fsync takes 600 ms | A follower's fsync does not return |
|---|---|---|
| How it showed | After the leader was killed, no window closed for the 45 s observed, on real processes | It stayed a voter, so the restart of another controller stopped the group |
| Cause | The timeouts followed only the round trips of pings, but a vote and an append need the disk | A voter counted as gone only if it ignored pings |
| Fix | Each controller reports the median time of its last five such calls, and the timeouts follow that too | The leader also removes a voter after 12 timeouts in a row |
| Cost | Slower failover while disks are slow; one field in a message | None |
| Test in `RatisRecoveryTest` | `aLeaderIsElectedAndKeptWhileEachSyncTakes900Millis` | `aFollowerWithAStalledDiskIsRemovedSoThatAnotherMayRestart` |

With the fix, the same run closed its window 17 s after the kill.
