# Moves of slow replicas scrambled a wide cluster

**Found by** a model-run test of `main` on 500 machines ([table](where-the-time-goes.md)).

## How it showed

Five seconds after the load began, the leader started to move replicas, and had moved 40 of 225 within nine seconds. A second later the count balancer made 34 further moves.
The run had about 150 moves and 308 copied checkpoints. Outputs were over 100 s late, while the median worker machine was idle for 37 to 50% of the time.

## Cause

- Cold code and slow ingest nodes made many replicas fall behind their fastest peer. `SlowReplicaMover` took each for an exception, and had no limit.
- The targets' loads were medians of ten seconds, mostly from before the load began. So they received a second replica, although they were as busy.
- `ShardRebalancer` did not know of those moves. It saw workers with two replicas and with none, and moved replicas again, to the workers that had just been found slow. The busiest shards thereby left the larger machines for good.

## Fix

Nothing moves while more than one worker process in 40 is slow, or has lost a replica for that reason in the last 90 s; three are always allowed. A target's load is the greater of two windows. Both balancers share which workers have unsettled loads.

**Rejected:** moving only off a worker whose own loop is saturated. That would leave a replica behind a slow link.

## Test

`PlacementTest.replicasStayIfManyWorkersDelayTheOutput` and `countsAreNotEvenedOutWhileAMovedSlowReplicaCatchesUp`. Both fail without the fix.
