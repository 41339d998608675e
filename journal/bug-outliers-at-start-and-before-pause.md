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

**Test.** `ConfirmedEventTimeTest` draws the lateness, batches, bursts and pauses.

## A burst of outliers before a pause

Found by an independent model-run test: 64 outliers, a day ahead, and then a pause made 1,000 successors late. Reading the rule showed a second way: n outliers that kept arriving for 30 s / n counted without any pause, so 100 in 0.3 s did.

**Cause.** Both rules took the number of events as evidence, whatever the size of the jump. A sender with a wrong clock supplies any number.

**Fix.** A vote ends early only if something explains its jump: the clock, or the gaps of the feed. Otherwise it needs 4,096 events, or arrivals for the whole 30 s.

| Removing both rules alone would have broken | So |
|---|---|
| A sparse backlog in a new session, which knows no gaps | From 64 events on, the vote's own rate of advance counts too, between its first and its last third ([later refined](bug-kafka-restart-forgets-event-time.md)). Equal times, a constant offset and arbitrary times have none that explains a jump |
| A live feed after an outage, whose seal would wait 30 s | While events keep arriving, the pause before the vote counts as clock time |

**Wrong guess: the lower quartile of consecutive gaps measures that rate.** A feed of bursts has almost only small gaps. After a restart of its import, the last windows stayed open in `KafkaTest.killsUnderLoadNeitherLoseNorDuplicateRecordsOrDeadLetters`.

**Cost.** A dense backlog that ends with fewer than 4,096 events after an unusual gap keeps its last windows open, until the pause is as long as the gap, `flushAutoSeal()` or `sealflow seal`.
A slow replay waits up to 30 s at such a gap.

**What remains, and why.** 2,048 outliers, a burst of 30 s, a pause as long as the jump, or outliers that are half of all events count as progress (`many-outliers-make-successors-late`).
Take a backlog A with a night's gap and n events after it, and a feed B with the same events, which then returns to the evening. Until the return, the producer gets the same calls.
If no n confirmed the jump, A would close no window for as long as the gap lasts, and its open windows would grow with the whole backlog. For any n that does, B's later events are refused.
No stored fact separates them, because the difference lies in events that have not been sent.

**Test.** `ConfirmedEventTimeTest.burstOfOutliersBeforeAPauseMakesNoSuccessorLate`, whose 200 seeds failed.

## Outliers after a valid jump that has waited

Found by an independent model-run test: one valid jump waited for 35 s, then two outliers arrived together, and 100 valid records became late.

**Cause.** The 30 s of arrivals were measured from the vote's first event, but confirmed the median of all its events.

**Fix.** They confirm only the median of the events that are 30 s older than the last. In a dense feed the others then follow within the lateness.

**Cost.** A slow, sparse replay that pauses after an unusual gap can leave more windows open: 31 instead of 21 in an independent test, and 45 instead of 55 at three times its rate.

**Test.** `ConfirmedEventTimeTest.outliersDoNotInheritTheWaitOfValidJumps`.

## Open: outliers that advance

The same test sent 25 valid jumps, 30 outliers of one year and 30 of two years, and paused. From 64 events on, that is a slope, which overrides the feed's history.
Measuring on both sides of the middle [had removed one step](bug-kafka-restart-forgets-event-time.md), but any number of samples is defeated by as many steps, and a feed that has really become sparse looks the same.
Without the rule, such a feed's last windows stay open. `ConfirmedEventTimeTest.knownBugOutliersThatAdvanceCountAsASparseFeed` shows it.
