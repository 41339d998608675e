# A few outliers still made their successors late

Independent model-run tests found two ways around the [vote](kafka-outlying-times.md).

## Two current times early in a backlog

`two-outliers-at-start-make-backlog-late`: 22,000 valid records became dead letters. A feed counted as following the clock while no time had been confirmed, however many old events had been seen.
Now it counts so only after a current time is confirmed. The first vote ends completely only if every event so far was current, and that is decided when the producer seals, not at the second event.
Removing the shortcut altogether delayed the first seal of a sparse live feed by one event (`ImportSchedulerTest.sparseCurrentEventsNeedNoSuccessor`).

## One outlier before a pause

`outlier-before-pause-makes-successors-late`: a vote of one event ended after 30 s, and 1,000 successors were refused. The earlier entry shows that a last jump and an outlier before a pause look alike.
**Its wrong conclusion** was that the limit must then be a fixed time. The feed's own past tells them apart in most cases, and the two mistakes are not alike: a late seal can be made up for, a wrong one cannot.

| Option | Result |
|---|---|
| A pause never ends a vote | A sparse backlog, in which every event is a jump, keeps its last windows open for good |
| A pause ends it once it is as long as the jump | Safe for every paced feed, but the same backlog waits for hours |
| Require 64 events, or as many as preceded the jump | A feed of one event a minute waits an hour after a gap |
| **Arrivals end a vote as before; a pause only if the jump fits the feed** | Chosen. It fits if it is within the pause plus eight average gaps for each of its events, or if 64 events or half of all confirm it |

A first version allowed eight gaps for the whole vote. The last 39 events of an hourly feed then never counted.
A second measured the gaps only after the first confirmed time, so it knew none in a backlog of one batch. The older case `kafka-declared-partition-expires` showed that.

**Cost.** A dense feed that ends with a single far event closes its last windows only when the pause is as long as that jump, or at the end of its input. An independent test showed that for ten correct records after a night's gap, which wait 16 hours or for further records. It is kept, because `sealflow seal` ends such a wait and nothing undoes a loss. A new session does not know the gaps of the earlier one, so its first jump needs a successor.

**What remains.** 64 outliers before a pause, 2,048 without one, or a pause as long as the jump count as progress. So do outliers that are the very first events of a slow feed. Some such limit must exist.

**Test.** `ConfirmedEventTimeTest` draws the lateness, batches, bursts and pauses.
