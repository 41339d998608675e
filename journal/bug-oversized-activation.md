# An oversized activation paused all outputs for good

Cases: `oversized-activation-pauses-for-good`. Found by an independent, model-run test of the operator's tools.

## How it showed

A replacement that added 60,000 long producer names stayed in its pause, while the leader logged a refused change of 19 MB every second.

## Cause

A change above 16 MiB was reported like a conflict, and so repeated. The activation also held a copy of every closed region, so about 200,000
sealed UUIDs had the same effect on any replacement.

## Fix

The store tells "too large" from a conflict, and the replacement is cancelled with that reason. The activation no longer carries the closed regions:
every node has them, and fills them into the handover record when it applies the change.

## Cost

Outputs pause until the barrier before such a replacement is cancelled.

## Test

`SourceReplacementTest.activationThatExceedsAMetadataChangeIsCancelled`, `SourceReplacementTest.closedKeysThatExceedAMetadataChangeAllowAReplacement`
