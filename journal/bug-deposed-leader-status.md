# A deposed leader could hide saved events from `consume`

Cases: none on real processes; the simulator reproduces it. Found by an independent, model-run test.

## Symptom

A controller leader paused, and a new producer joined under its successor. The old leader resumed and answered the first
status call of `waitUntilProcessed`, which returned ends without that producer's saved event.

## Cause

The leader answered from memory, and the check takes its list of logs from the first answer.

## Fix

The waits of `AdminClient` that examine nodes use `GetConfirmedStatus`, which is answered only after a commit.

## Alternatives

The first test passed without a fix, because the old leader applied its successor's commands on resuming. It must also
be cut off from the consensus group. Confirming every status would take `cluster status` away when commits stall.

## Cost

One empty commit for each round of such a wait, at most 20 a second.

## Test

`SavedInputTest.deposedLeaderDoesNotHideANewProducer`.
