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

## A saturated disk caused an election

The benchmarks at twice the capacity showed this. The timeouts follow the median of five fsyncs, so a sudden slow one met the short timeouts.
Ratis sends a follower no heartbeat while an append waits for that follower's fsync, and the leader stepped down after 0.5 s without replies. The followers' own timers already pause during an append.

**Fix.** While a call waits, the follower's answers to pings count as its replies, for up to 5 s after the last real one. Only the leader's decision to step down uses them: commits need real replies, and so do changes of the voters.
A cut-off leader gets no such answers, and steps down as early as before.

**Rejected, by reasoning.** A longer call timeout would leave a follower without heartbeats after a lost message. A separate heartbeat message would need a feature level.

**Cost.** A leader whose followers answer pings but no appends steps down after 5 s instead of 0.5 s.

**Left.** An fsync of more than 5 s still counts as a fault. So does an event loop that the kernel blocks in a write for longer than the election timeout.
No limit can tell a slow fsync from one that never returns. Without one, a leader that commits nothing keeps its office and a healthy status, which was [a bug](bug-stalled-leader-disk.md).
`RatisRecoveryTest.knownBugSyncsOfMoreThanFiveSecondsEndTheLeadership` is the expected failure. It runs real Ratis servers, because the simulated ones have no fsync.

**Test.** `RatisRecoveryTest.theLeaderIsKeptWhenSyncsSuddenlyTakeThreeSeconds`.

## Slow catching up after a leader's death

An independent, model-run test saw seals catch up slowly when every fsync took 2 s and the leader was killed. The seal steps are not the cause in the simulator:
with commits of 2 s and no leader for 20 s, the lag was back at 4 s within 8 s. The election and the admission of the restarted controller were not measured.
