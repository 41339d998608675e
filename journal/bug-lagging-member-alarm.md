# The stall alarm missed a lagging member

Cases: `stall-alarm-misses-lagging-member`. Found by an independent, model-run test of the operator's tools.

## How it showed

No window closed and the cluster was reported healthy, if the other member had finished or the lagging one had sealed one key.

## Cause

Finished members were left out of the comparison, and a member lagged only if all its marks were closed.

## Fix

A member lags if it has not sealed the time that another has or, failing that, the keys. A finished member counts up to the wall clock, so that
producers that seal each window at its end raise no alarm beside it.

## Cost

None.

## Test

`StallAlarmTest.laggingMemberIsNamedBesideAFinishedOneOrWithASealedKey`
