# Fusing custom components without sharing their failures

## Problem

Release 25aab069 gave each custom component a stage, because a poison record [stopped its fused neighbors](bug-fused-component-stops.md). In the 60-component example, cards then had two feeds,
two sorts and two tables. Two clusters side by side at 2M events/s, on an overloaded machine, took 8.4 cores without fusion and 7.2 with all of it. By their profiles, most of the
workers' difference was in the two card components: 0.19 cores in probes, and about 0.1 each in sorting, lanes and checkpoints.

## Options

| Option | Assessment |
|---|---|
| Replace the plan by an unfused one after a failure | The stopped shard cannot reach the barrier |
| Keep the failed component's input in the state | Its readers cannot reach a barrier either, and the state grows with the outage |
| [Split the shard](input-frontier.md#fusing-custom-components-again) | A second shard needs placement, truncation, status, handover and resharding, and would have to merge again |
| Separate stages that share a sort at run time | Shares no table, which is the largest part |
| Run the others in place of the stopped shard, and end that run at the repair | They would then pause for the replay of the whole outage |
| The same, until the repaired run has caught up | Chosen |

The split moves the *failed* component away. But a stopped component needs no new machinery: the shard's checkpoint, its retained input and the poison protocol already serve it.
So the *healthy* ones move, to a `PartialRun` that no controller knows. It restores the same checkpoint with the failed component's callbacks omitted, and writes the others' logs.
The shard's own run only hashes those logs (`FollowingLog`), and takes them over within two steps of the partial run. This works because a computed log has the same bytes whichever run writes it.

## What had to change around it

| Mechanism | Why |
|---|---|
| "No stored entry follows the record" counts only the failed component's logs | The others are far ahead |
| A corrected jar applies only to the failed component | The others have run beyond the switch point with the old one |
| A replica with a partial run does not pause for a resharding | Its output lies beyond its reported input |
| A restart that trusts a stored failure is verified again when another component fails | The previous process went on voting for that one |
| A stop is known once the *failed* component's logs have reached the peers' ends; the published vote history still needs all logs | After a restart without the stored failure, no run reaches the end of a second failed component's log, so the skip was refused for good. Publishing `COMPLETE` instead was rejected, because peers would trust it for the unverified logs |
| A log that is not deterministic also starts a partial run | It stops a shard as a poison record does |

## Limits

- Only components that share their slots fuse, and none with a codec, map or list: a partial run must restore the shared table without running the failed class. Built-ins stay apart,
  so `amount_profile` keeps its own feed. Its skips also select among unordered writes, which a second run would have to agree on.
- A failure costs the others a restore and the replay since the checkpoint. The partial run takes no checkpoint, so after a restart it replays the whole outage.
- During the replay after the repair, the worker holds the shard's state twice.
- If both components fail, the second can be skipped only once the first is repaired; see [below](#the-second-failure).

`FusedComponentsTest` has directed cases, and `simulate --poison` a fused pair with timers.
Two of its seeds stalled for up to 48 s at the switch point of a corrected jar. The first guess, that the other component's log suspended the checkpoint, was wrong: the running shards took the
pool of checkpoint buffers at every tick. That checkpoint now ignores the pool.

## The second failure

A model-run review found that the alarm named a second failed component, but not its record, so an operator corrected one fault and only then learned of the next.
The partial run knew the reason, and only logged it. The alarm now includes it. `FusedComponentsTest.alarmNamesTheRecordsOfBothComponents` failed without that.

**Open.** The reason is not stored, so after a restart the alarm only names the component (`knownBugRestartLosesTheRecordOfTheSecondComponent`). And the second record gets no id for `skip-record`: a skip needs the shard's own run to stop at the record and to verify its logs, which a partial run cannot do. Neither was tried.
