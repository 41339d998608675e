# Open sessions kept a replaced `max_seal_lead`

Cases: `lowered-seal-lead-ignored-by-session`. Found by an independent, model-run test.

## How it showed

After a replacement had lowered the limit to an hour, an open session sealed 20 days ahead.

## Cause

A session used the declaration of its opening.

## Fix

A seal that is more than 5 s ahead of the cluster waits for a declaration that is at most 500 ms old. During a replacement the leader answers with the
lower of the two limits. A check on the ingest nodes was rejected: their clocks differ, and they can only end a session, not refuse one seal.

## Cost

Such a seal, and the events behind it, wait for a call and up to 100 ms unless one has just been made. Without a leader they wait 3 s once, and the
last known limit applies. A raised limit applies within 500 ms.

## Test

`SourceReplacementTest.changedSealLeadAppliesToAnOpenSession`
