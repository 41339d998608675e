# A restarted import left the last windows open

Found by CI. `KafkaTest.killsUnderLoadNeitherLoseNorDuplicateRecordsOrDeadLetters` got 179 windows and then none for three minutes.
It had passed in every run on a loaded machine. On an idle one it failed three times of three: of about 410 windows, 137 to 142 had closed, and the last import had 3 to 6 rounds left to read.
Under load it passed nine times of nine, because the last import then had a backlog.

## Cause

Of the [outlier rule's](kafka-outlying-times.md) state, an offset's label held only the time of the last jump. A restart lost three facts:

| Fact | Consequence |
|---|---|
| The confirmed time. The cluster has only the seal, which is rounded down to a window | The next ordinary record looked like a jump, and started a vote of 4,096 events in a feed without any gap |
| The events of the unfinished vote | Each kill discarded up to 4,096 votes, so the seal fell further behind with each restart |
| The feed's gaps | Nothing explained the distance from the seal to the restored jump |

In 0.4.0 any restored jump counted after 30 s, which hid this. Since [a pause ends a vote only if the jump fits the feed](bug-outliers-at-start-and-before-pause.md), the windows stayed open for as long as the jump was wide: 260 s in the test, and hours for a sparse topic.
That entry had met this test once already, and repaired only the estimate of the gaps, which needs 64 new events.

## Fix

The label holds an `EventTimeSnapshot` with all three.

| Option | Result |
|---|---|
| Let a restored jump count after 30 s again | An outlier before a restart would make its successors late |
| Store only the confirmed time | Enough for the test, but a sparse feed is always in a vote |
| Read the vote's records again from Kafka | Exact, but needs their outcomes, and the records may be deleted. It does not restore the gaps |
| Store the whole vote | 4,096 times exceed Kafka's 4 KiB of metadata |
| Store the median of each block of the vote | A block would give an outlier votes that it did not have |
| **Store the minimum of each block, with blocks that shrink towards the end** | Chosen. No restored time exceeds its original, the last four are exact, and there are at most 22 |

Only the last was built. An independent model-run test found three mistakes in its first version:

- **Lower bounds are not harmless.** One valid jump before 90 outliers filled a third of the restored vote, which then seemed to advance by the outliers' distance. They counted, and 100 valid records became late. The snapshot now holds the vote's gap, and restored times take no part in measuring it.
  The same happened without a restart if a quarter of a vote were valid jumps, as in a sparse feed. The gap is now the smaller one on the two sides of the vote's middle, so one step is no slope.
- It stored the confirmed time minus the lateness, and added the new lateness, as a new session does. After a raise from 5 s to 1 h, an outlier of 90 minutes needed no vote. The snapshot now holds both values, and only a reduction is subtracted.
- The longer labels took the commit of 3,500 partitions beyond Kafka's batch of 1 MiB, and every start failed. 0.4.0 had that limit too, a little higher. One transaction now has a request for every 512 offsets (`TransactionOffsetsTest`).

A second independent test of those repairs found more:

| Find | Repair |
|---|---|
| Lowering the lateness from a day put the confirmed time a day below the producer's own seal | That seal plus the lateness is a lower bound, up to the stored time |
| The gap of 70 events after a restart was multiplied by all 970 of the vote | Each side of the restart explains only its own events |
| A restarted replay took times from the clock for a live feed after an outage, and forgot that Kafka's timestamps had bounded its times. Both are older | The snapshot holds the last arrival and that flag |

**Lesson.** Each fact that was left out of the snapshot, or approximated in it, became a bug.

**Cost.** A label grows by about 50 bytes, and by up to 300 during a vote. An offset that an operator or 0.4.0 has set has no history, and neither has a new session of a Java producer, whose `close` ends its votes. Without a history, a vote must span four bursts of a feed instead of two to show its gap.

A restarted import also shares the weakness of a running one: after 58 s without records, the clock explained 20 outliers that were 55 s ahead. The snapshot still lacks the pause before a vote and the time since which a feed is live, which only end votes earlier.

**Tests.** The tests with restarts in `ConfirmedEventTimeTest`, and on real processes `KafkaImportSealTest`, which does not depend on the machine's speed.
