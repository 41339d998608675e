# A new leader reported punctual producers as stalled

Case: `new-leader-raises-false-stall-alarms`. Found by an independent, model-run test of the fixes of the stall alarm.

## How it showed

30 s after a leader change, the status named producers that sealed every 50 or 100 s, although no seal was due.

## Cause

Only the leader's memory held the interval between a member's seals. Without it, any lead of 30 s counted as a lag.

## Fix

The leader stores the interval in the producer's record when it differs from the stored one by more than 15 s. The first interval that a term measures
is only a lower bound. Raising no alarm without an interval would have hidden a real stall for ever.

## Cost

A stored field, and one metadata change for each such difference. After a leader change, a true alarm returns up to one interval later.
Before the foremost member's second seal no interval is known, so a lead of 30 s still raises the alarm.

## Test

`StallAlarmTest.newLeaderNamesAProducerOnlyAfterAMissedMark`
