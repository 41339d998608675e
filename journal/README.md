# Journal

Each entry records one design decision: the problem, the options that were tried, their numbers, and what failed. Entries describe
the code of their time; the [manual](../README.md) describes the present.

## Analysis and planning

- [How a seal term records upstream delays](seal-terms.md)
- [A monotone threshold whose bound fails](failing-bounds.md)
- [Start-up time of `analyze`](analyzer-start-up.md)
- [The stored plan](stored-plan.md)
- [What a replacement may keep](change-analysis.md)
- [Answers that depended on seal timing](seal-timing.md)
- [Sliding aggregates, interval joins and local days](sliding-and-interval.md)
- [Shard counts, shuffles and narrow logs](planner-rules.md)

## Input and interfaces

- [Values that were misread without a message](input-values.md)
- [Telling a retry from another event under the same number](retry-comparison.md)
- [Cursors after a restore](cursor-history.md)
- [The HTTP gateway and the status page](gateway.md)
- [Speed of the global order and of file input](interface-speed.md)
- [Bounds in bytes for large records](large-records.md)
- [Safe defaults](safe-defaults.md)
- [One model of health, and credentials that can be withdrawn](health-and-credentials.md)

## Logs and transport

- [Written logs: protocol decisions](written-logs.md)
- [The cost of saving an event](ingest-path.md)
- [Making an append cheap](append-speed.md)
- [Acknowledgement stalls when an ingest node is killed](acknowledgement-stalls.md)
- [Restarts while another node is gone](absent-replicas.md)
- [Messages and their authentication](transport.md)

## Controllers and seals

- [The control plane at 1,000 nodes](control-plane-scale.md)
- [Width: latency and messages with many shards](width.md)
- [CPU use of the controllers](controller-cpu.md)
- [Failover on separate machines](failover.md)
- [Restarting controllers](controller-restarts.md)
- [Short sessions that overlap](short-sessions.md)
- [A million sealed keys](single-key-seals.md)
- [Placement and truncation during a recovery](placement.md)
- [The format of cuts, and buffering for them](cuts.md)
- [Replacing a running pipeline](replacement.md)

## Feeds and recovery

- [Feeds: one evaluation for all readers, and what broke it](feeds.md)
- [The cost of a feed](feed-speed.md)
- [Catching up after an outage](catching-up.md)
- [Power loss, long rebuilds and full disks](recovery-limits.md)
- [Checkpoints in slices](sliced-checkpoints.md)
- [Copying state instead of replaying](state-transfer.md)
- [Poison records](poison-records.md)
- [Writing the output of ARRIVAL stages once](arrival-outputs.md)
- [Sharing a worker's thread among shards](shard-scheduling.md)
- [Closing a backlog in small steps](bounded-steps.md)
- [Offset ranges and shared scans](shared-scans.md)
- [The span cache](span-cache.md)

## The engine

- [Operator state and its speed](operator-state.md)
- [Snapshot sections](snapshot-sections.md)
- [Canonical sort](canonical-sort.md)
- [Combining before the shuffle](combining.md)
- [Lanes](lanes.md)
- [Thresholds without a sort](speculative-thresholds.md)
- [The close of an hour on one core](window-close.md)
- [Resident memory over a long run](flat-memory.md)
- [Fused logic, and what the engine's redesign gained](fused-logic.md)
- [Joins, tops and string keys](joins-and-strings.md)

## Measurements

- [First complete version](first-complete-version.md)
- [Where the main job's CPU time goes](main-job-speed.md)
- [Runs on one machine](one-machine-runs.md)
- [Pivara's latency on one-core machines](one-core-latency.md)
- [Fewer packets and shorter waits for an acknowledgement](deferred-replica.md)
- [Start-up cost of a node](node-start-up.md)
- [Generating and verifying the benchmark load](benchmark-generator.md)

## Testing

- [The whole-cluster simulation](cluster-simulation.md)
- [The power of the worker's fault tests](worker-fault-tests.md)
- [The independent audit](audit.md)
- [What the code assumes about its libraries and the file system](library-assumptions.md)
