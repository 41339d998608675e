# A source whose clock was ahead never sealed

**Cases.** `kafka-import-never-seals-with-clock-skew` and `future-timestamp-seals-delayed-feed`, each found by an independent, model-run test of the connectors.

**Symptom.** With timestamps 1 s ahead of the importer's clock, every record was saved and no window closed.

**Cause.** Automatic seals discarded each time that was in the future when its event was saved. An import that keeps up saw no other.

## What failed

The first fix counted a future time once the clock had passed it, unless the latest event contradicted it. An outlier before a pause of a delayed feed was itself the latest event, so it
sealed the next hour of that feed. That broke promise 28 of the earlier releases. A review suspected this, and it was wrongly dismissed, because the same record would seal at once if it were sent later.

A second change let `produce` wait at its end until the clock had passed such a time (`future-times-lost-at-exit`). That case has old events, one future event and silence, exactly like the regression, and
requires the seal that promise 28 forbids. So it is no bug, and the change was removed again.

## Fix

A future time never counts by the clock alone. `EventTimeTracker` keeps the future times since the last event that was not in the future. Once 16 further future events have each found that the clock has passed
more of them, the source's clock is ahead, and each event counts the times that the clock has passed. A burst of outliers of any size, or several with ordinary events between them, advance nothing.

A feed that sends only future times while the clock passes them is by definition the first case, so this one limit of promise 28 is necessary.

**Cost.** Such a source first seals after 16 events over at least 1.6 s, plus its skew. Its last times seal only with later events. `produce` on files ignores all times after its start.

**Tests.** `EventTimeSealTest.futureTimesBeforeAPauseOfADelayedFeedNeverCount` and `.sourceWhoseClockIsAheadSealsBehindTheTimesThatTheClockHasPassed`. They replace a test that required the regression.

**No bug: old timestamps restart the detection.** If each tenth saved event is old and the others are 1 s ahead, the seal follows the old ones. That input is also a delayed feed with future outliers, whose events promise 28 protects. `.delayedFeedBetweenFutureTimesIsNeverLate` shows it.
Once the seal has passed the old times, their events are refused and restart nothing.
