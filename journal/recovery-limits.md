# Power loss, long rebuilds and full disks

## Time to the first acknowledgement after a power loss

**Problem.** Stalls of 15 to 19 s had been reported for `bench --fault power-loss --rate 200000 --time-scale 3600 --duration 40`, whose outage is 3 s. They did not reproduce at a load average of about 26 on 32 cores: the stalls were 7.6, 9.1 and 7.4 s. The node logs divide them as follows.

| Phase | Before | After |
|---|---|---|
| Outage | 3 s | 3 s |
| JVM start, until a controller founds the group | 1.2 to 1.6 s | 1.4 to 2.1 s |
| Founding, until the leader takes commands | 1.3 to 1.7 s | 1.4 to 2.0 s |
| From then until the last ingest node has joined | 0.9 to 1.1 s | 0.5 to 0.8 s |
| Rolls and the writers' backlog | 0.8 to 1.8 s | 0.5 to 1.7 s |
| Whole stall | 7.6, 9.1, 7.4 s | 7.9, 7.0, 9.7 s |

The runs after the changes ran at a load average of about 50, so the comparison shows no gain in the total. The changes were not measured separately:

- A call to the controllers backs off by a tenth of its age, so it polled the election slowly after an outage. The backoff now restarts at the first refusal.
- A restarted replica validated up to 1,024 entries of each log again. It now saves its tail state every 128 entries while that state is small.
- A leader advanced an admission every 250 ms, and now does so every 50 ms.

Admitting both joiners in one configuration change gave a founding time of 1.1 to 1.2 s, and stalls of 8.1, 6.8, 7.1 and 6.7 s. It was removed, because Ratis then logs a warning at every first start.

Wrong guess: that writers roll several times while the replicas register. A debug log showed one roll for each writer, all within 0.3 s of the last registration. In the simulator, which has no CPU cost, acknowledgements resume 0.2 to 0.4 s after the restart, and 1.0 s after an outage of 30 s. What remains on real processes is therefore mostly cold code and Ratis's start.

## From a power loss to the first output

Pivara at 2M events/s, 20 s without power, on a shared 32-core machine. One run with timestamps on a worker, at a load average of 35, after the first changes to checkpoints:

| Seconds after the restart | Event | Later change |
|---|---|---|
| 2.1 | A controller founds the group | |
| 3.3 | It leads | |
| 5.7 | The worker has registered; 0.5 s after the leader in another run | |
| 6.8 | The pipeline is compiled, and the small checkpoints are verified | |
| 7.6, 9.9 | Young collections of about 100 ms, although the heap is mapped from the start of the process | |
| 8.3 | The largest checkpoint is verified | |
| 11.7 | It is restored, with 1.1 s of work in 3.4 s | Tables restore on threads of their own |
| 13.9 | It has been written again, in 1.0 s of idle time, because its input had not begun | |
| 18 | Its input begins | The servers' cache of spans |

The backlog was 54 to 60 steps for an outage of 20 s, of which the checkpoint's age was about 25. Checkpoints now come about every 12 s, and were 2 to 19 s old in a later run.
During the replay they then took 9% of a worker's time, because 256 MiB of input made each one urgent; that rule now keeps the ordinary share of a thirtieth.
Nothing was done about the first 7 s, which are the start of the JVMs and of Ratis, and the compilation of a plan that a worker learns only from the leader.

## Rebuilds longer than 60 s

While a replica downloads, its peer keeps the checkpoint, which holds truncation. The gap came afterwards: loading the state, fetching retained output and working up to the first own checkpoint all counted as silence. A longer timeout would only move the limit, and none would let a stuck replica fill the ingest disks. Replicas now report a progress count, and the 60 s run from its last change, also while the node misses heartbeats.

## Full disks

Rows that a committed step needs were always read, so spilling could fill the disk, and a checkpoint estimated its size from the previous one. Both stopped the node, again after each restart. Stopping all `SEAL` shards at a threshold would block the step that frees the space. Instead, spills stop at a reserve, needed rows may exceed the memory budget by half, steps still run, and only shards with large buffers wait. A checkpoint is abandoned when it reaches the reserve; an estimate would refuse the small checkpoint that follows a release, and only that one lets the spill files be deleted.
