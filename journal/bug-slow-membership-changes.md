# Slow commits starved membership changes

Cases: `seal-steps-starve-membership-changes`, `remove-producer-slow-network`. Found by independent, model-run checks of client histories and of the logs.

## How it showed

At a round trip of 150 ms no producer could join or expire while marks kept arriving. At 600 ms a connected producer could not be removed.

## Cause

After a membership change had conflicted with a step, the next step was proposed before its retry, which conflicted again. A log was kept
closed for a removal for 500 ms, which a slow commit used up.

## Fix

The retry goes before the next step. A log stays closed to its writer for as long as the removal is pending. Neither depends on a duration.

## Cost

A step waits for up to two commits of a membership change.

## Test

`SlowCommitTest.producersJoinAndLeaveBetweenContinuousSteps`, `SlowCommitTest.connectedProducerIsRemoved`
