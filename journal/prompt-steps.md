# Prompt stages and minor steps

## Problem

A hold that is released by prefix waited for five timers after its mark: reports (50 and 40 ms), steps (95), metadata (20) and two feeds (40 each).
A prototype that shortened them for every stage took 8.4 cores instead of 6.8, and its p99 rose from 0.5 to 2.5 s.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| How other stages avoid 50 steps a second | They skip *minor* steps. The next major step repeats the region and all positions | Rounding each step in the worker, as the prototype did: every shard still writes, syncs and votes on a marker for each step |
| Who decides what is minor | The leader, in the step | Each worker, by its clock or lag: replicas would emit different markers |
| What a stage stores | One flag, which spreads to the stages that it awaits | A period for each source: a step would then be ready for a part of its sources |
| A task that also awaits a coarse seal | Not prompt | The first rule made an anti join with the captures prompt, although these seal once a minute |
| A replacement | No minor step from its start, and the barrier follows a major one | A barrier after a minor step: stages that the new version fuses would have different closed regions |
| Reports and feed passes | Caused by commits | Polling every 5 ms, which an idle node would pay too |

No step decides which rows a stage emits, only when. The seeded cluster simulation seals every 100 ms of event time, so its variants with a prefix release run minor steps.
The Spin models cover logs and controller restarts, and no step.
