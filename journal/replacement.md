# Replacing a running pipeline

## Problem

Any change to a pipeline needed an empty cluster. A seal step is no point at which to switch: folds and `arrival` stages
have applied different later rows on each replica.

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| Ids | A topology for each version, with the version in every log id; or lists that only grow | Lists that only grow. No stored log id or record changed, so the data of c5113af needs no conversion |
| Versions on a node | Run both during the switch; or one at a time | One. An ended version only stores logs, which needs none of its code |
| What makes the switch safe | The pause, with a replica reporting only once it has reproduced all committed output; or a check at the end | The check. A standby confirms a record's value and not its count, so a writer that has missed the pause can commit a duplicate beyond the barrier with a paused standby's vote. The controllers close the written logs and compare their ends in the activating transaction. Without that, `ReplacementTest.replicaThatMissesThePauseDuplicatesNoRecord` fails. A replica beyond the barrier needs no treatment |
| The drain | Stage by stage, with a metadata change for each; or one fixed point | The fixed point: every log is read exactly to the end that its writer reports. It takes one change, and covers cycles |
| When to checkpoint | As soon as a shard is idle; or after all ends are fixed | After. A shard with a late upstream entry would otherwise write its state twice |
| The latest event before the barrier | The wall clock; the old state's open windows; a hidden aggregate; a scan of the logs; the producer state of each log | The producer state. The wall clock is wrong for replayed and for future-dated events, the old state lacks filtered rows, an aggregate costs a stage, and truncated entries cannot be scanned. A time column is decoded only if its header's bound exceeds the known time, rounded up to the seal's granularity |
| An added source field | Convert stored entries; or convert on reading | On reading. Columns are self-contained, so a batch is rearranged and extended by copying bytes |

## What the simulator found

Of the first 600 seeds with replacements, none gave a wrong record. The failures were stalls, and one false alarm:

- Nodes sent their reports to the leader that their call client presumed, which a timed-out call had changed and no later
  call corrected. They now use the leader of their metadata path.
- I had frozen truncation for the whole switch. With a full journal an ordered shard then had no credit, and never reached
  the barrier. Truncation now stops only while the barrier is being chosen, and is capped by it afterwards.
- The truncation monitor demanded checkpoints of new shards for input before their barrier.
- A later rule left input in the logs while open windows fill the memory, until the next step. A switch commits no step, so
  16 of 129 seeds timed out. A shard now takes 64 MiB more before a barrier.

The benchmark found that a consumer of a new sink could get `UNKNOWN_SINK` just after the activation, from a lagging copy of
the metadata. It now asks the leader.

## Speed

Pivara at 2M events/s on an idle 32-core machine, with 3 ingest nodes and 9 workers; three runs of the first working version.

| Switch | Pause | Drain | Checkpoint | Longest acknowledgement stall | Latest output |
|---|---|---|---|---|---|
| New threshold and component | 0.04 s | 0.3 s | 1.0 to 1.6 s | 204 to 300 ms | 2.8 to 3.4 s |
| 3 to 6 shards | 0.03 s | 0.1 to 1.7 s | 0.7 to 1.4 s | 200 to 274 ms | 5.6 to 7.1 s |
| 6 to 3 shards, 22 s later; two runs lose a node | 0.04 to 0.4 s | 5.7 to 10.3 s | 0.7 to 0.8 s | 86 to 188 ms | 10.4 to 16.0 s |

- **Acknowledgements** stalled during the checkpoints. All nine workers synced a whole state file at once, on the disk of the
  journals. In isolation, nine writers of 100 MB delayed another file's sync by 188, 247 and 218 ms; with a sync after every
  2 MiB, by 8, 76 and 10 ms, and they finished 0.1 to 0.3 s sooner. Checkpoints and their downloads now sync in that way.
- **Placement** judged workers by the load of the shards that were about to end, and ignored where their state was. A new shard
  now stays on the nodes that hold its keys. I did not measure this change by itself.
- **Restoring** takes about five times as long as writing: every key is inserted into a growing index, and young collections of
  100 to 200 ms copy the new pages. On a resize each new shard also decodes all of its predecessor's keys. This is the largest
  remaining part. Untried: sizing the indexes in advance, and handing an unchanged stage's tables over in memory, which would
  also take the checkpoint off the critical path.
- The third drain was long because the cluster had not yet worked off the backlog of the second switch. With three ingest nodes
  near a full core each, it catches up only slowly. On a machine overloaded by other jobs, such a drain took 29 s and the switch was
  cancelled. The controllers now wait for the backlog before they pause, while the outputs still flow.

## Finding the stalls

A temporary thread printed the event loop's stack whenever an iteration passed 30 ms, and each sync over 25 ms was logged. All runs of this section shared a 32-core machine
with other jobs, which left 0 to 5 cores idle, so they show causes and not the product's figures. Each change is judged by the stall that it removes from the logs.

| Stall | Cause | Change | Afterwards |
|---|---|---|---|
| Journal syncs of 150 to 170 ms on all ingest nodes | Not the checkpoints' writes, as I had assumed, but their deletion. The file system discards freed blocks at once | Large files are truncated in steps of 2 MiB in the background | In isolation, nine files of 100 MB: 103 and 115 ms at once, 17 ms in steps of 4 MiB, 10 ms in steps of 2 MiB with pauses |
| Journal syncs of 80 to 100 ms | A faster encoder outran the disk, because nothing waited for the syncs of the pieces | The scan waits while 4 MiB are not durable | At most 34 ms |
| Young collections of 100 to 220 ms on workers, 1 s in each switch | Page faults: the new state took new pages while the old one was garbage | A full collection at the activation, when 50 MB are live | It takes 130 to 200 ms. Young ones take 35 to 130 ms, and the cluster's peak memory fell from 31.6 to 16.6 GB |
| Young collections of 40 to 100 ms on ingest nodes | Page faults too | The prefaulter runs there as well | At most 44 ms |
| 30 to 80 ms on all ingest nodes when the plan arrives, and again at the activation | The JVM linked codecs, record methods and lambdas | A rehearsal after each compilation. Method handles are not specialized there | Neither the flag nor a replacement in the start-up cache's training was enough by itself |
| A new shard waited 5.6 s for a download | Its node's own checkpoint had missed the activation by milliseconds | Third replicas get 0.4 s | No large download |
| The largest shard was restored last, in 3.9 to 5.6 s for 1.8 to 2.3 s of work | It shared one thread with the other restores, and then with their replays | Tables restore on background threads | The latest sealed window was 4.9, 5.6 and 3.5 s late instead of 6.0, 7.7 and 6.7 s, together with the feeds' cache of spans |
| The barrier's checkpoint began 0.3 to 1.2 s after a shard had drained | It waited for the chain of low-rate stages | A shard that reads only sources starts at once | Not measured by itself |
| Holds were up to 6.3 s late although the pause was 4.2 s | The pause had begun just before a step, which added almost a period | The pause waits for the next step | 4.7, 4.8 and 3.8 s instead of 4.7, 6.3 and 6.1 s; the earlier run also lost a worker in its third switch |

A table with a custom codec stays on the event loop, because components may assume one thread. So does a replica that no quorum needs.

Not built then: [handing tables over in memory](#handing-tables-over-in-memory), which does nothing for another shard count; and restoring a base checkpoint before the barrier,
which needs twice the memory, and deltas with deletions.

Wrong guess: seeding the checkpoint schedule with a third of the restore's duration, to keep checkpoints out of the catch-up. Parallel restores inflated the estimate, the first checkpoints came after
30 s, and the next switch had to delete the old version's files. Background priority does the job without it.

## What remains

In three runs at commit `2ef7b7c3`, sealed windows were 2.8 to 5.0 s late and holds 3.8 to 6.2 s. Acknowledgements still stalled for 53 to 154 ms in eight of nine switches. Those runs had no probes. In the last run with probes, the stalls over 50 ms coincided
with long iterations of the benchmark's own producer thread, and no ingest node had an iteration over 37 ms. That suggests a lack of processors: for a few seconds, nine workers run their loops, restores and
compilers on the producers' machine. It is not proven, and a run with the producers on another machine would decide it. The stalls 10 to 15 s after the last switch were not examined.

`simulate --replace` passed the seeds 9001 to 9090, and after the last change 410001 to 410300, with 7,533 faults.

## Handing tables over in memory

The restore of the cards' 6.5 million keys was the largest part of a switch, although the change did not touch them.

| Option | Result |
|---|---|
| Flush to runs first, and let the successor open them | Tried for a resharding: 42 s of flush, and then 9 s late, because most rows missed the cache |
| Restore the lanes on several threads | Not built. It gains nothing on a machine without idle cores |
| Keep unchanged stages running across versions | Not built. Every stage, feed and log id belongs to one version |
| **The successor on the same node takes the table's pages** | Chosen. The checkpoint is still written and verified, so recovery does not change |

A table is taken only if its slots have the same layout, codecs and keys, and no slot has been accessed since the snapshot began. The last condition is a flag in the table, and
not an argument about the frontier, because a fold may apply its collected rows without new input. Runs are linked from a new manifest, since a checkpoint ends by writing cold partitions.
The full collection at the activation is skipped, because most of the heap is then live. `LocalPipeline` gives one replica the tables and restores the others, so every test of a replacement compares both ways.

Seconds from the pause, for the first switch of `bench --replace`; each row is one verified run:

| Events/s for each shard | Machine | Drained | Activated | Cards' stage runs | Latest sealed window |
|---|---|---|---|---|---|
| 670,000; before | Shared, load 50 or more | 0.7 | 1.6 | | 5.4 |
| 450,000 | Shared, load 50 | 0.6 | 1.4 | 2.2 | 2.4 |
| 450,000 | Shared, load 22 | 0.6 | 1.1 | 1.6 | 1.4 |
| 670,000, three shards | Idle | 0.8 | 2.1 | | 6.4; not sustained |
| 670,000, three shards | Idle | 0.9 | 1.8 | | 4.1 |
| 670,000 | Shared, load 40 | 0.6 | 1.6 | 3.3 | 3.4 |

The cards' stage now restores in 0.4 to 0.6 s, instead of the 1.8 to 2.3 s of work above. **The target of 2 s is still missed at the full rate**, where the figures are no better than the 3.3 to 3.9 s of commit `2ef7b7c3`.
Stack samples of a worker's event loop, at 450,000 events/s, show where the rest goes:

| Work | Seconds |
|---|---|
| The last step of the old version | 0.25 |
| The final checkpoints | 0.5 |
| Creating 35 engines and their directories, and restoring the waiting rows | 0.5 |
| The first checkpoints of the new version, in the following second | 0.15 |

All of it runs on the one thread that the input needs too. At the full rate that thread then took 3 to 5 s to catch up, and the heaviest stages fell further behind at first, because stages share it equally.
What remains to try: creating the engines during the phase COMPILING, encoding a paused shard's tables on another thread, and giving the thread to the stage with the oldest step.

## No regression, and where 3.4 s go

Two runs of 4.1 and 6.4 s had left a regression against `25aab069` open. The releases then ran alternately on an idle 32-core AMD EPYC virtual machine, with `SWITCH_COUNT` of `ReplacementDriver` set to 1 in both:

    bin/sealflow bench --workload pivara --replace --warm-up 24 --duration 38 --workers 9

| Release | Pause until the activation | Latest sealed window | Latest hold | Longest acknowledgement stall | Current after |
|---|---|---|---|---|---|
| `25aab069` | 2.2, 1.6, 1.7 s | 7.1, 5.2, 5.2 s | 8.3, 6.4, 6.2 s | 104, 76, 142 ms | Not within 19 s; 12 s; 10 s |
| `a319e4d6` and later fixes | 2.0, 1.4, 2.0 s | 3.4, 3.4, 3.5 s | 4.5, 4.3, 4.5 s | 31, 32, 43 ms | 8, 6, 8 s |

All six runs were verified. **The target of 2 s is still missed.** In the first two runs of the second row, Flight Recorder sampled one process, which holds the three workers of a zone:

| Seconds from the pause | The event loops' work | Detail |
|---|---|---|
| 0 to 0.6 or 0.9 | The last step, and the first final checkpoints | The drain ends when the step has passed all stages, which share the thread with those checkpoints |
| Until 1.4 or 2.0 | Final checkpoints | Three quarters of their samples encode tables, including those that the successor takes in memory |
| The next 0.9 | Restores | Nearly half of their samples evict tables. Creating engines is at most a tenth. There are about 350 deoptimizations, but few interpreted samples |
| The next 1.0 | Rows, with few steps | Collections take 13 to 20% of the time, against 2% before the switch |
| Then | Replay | The hot methods are those of the steady state. The loops yield 1.5 times the samples that they did before the switch, so a backlog of 3 s takes about 6 s |

So no part dominates: the workers take no input for about 2.6 s, and the first step after that needs most of a second on threads that all stages share. Without the checkpoint alone, the figure would be about 2.4 s.
The target needs both the checkpoint and the restore off the path, which means keeping unchanged stages running across versions, or activating before the checkpoint of a table that is handed over in memory.
The latter leaves the new version without a durable start until then. Neither was built.

Creating the engines during COMPILING, which was planned above, would gain less than 0.1 s. Why a restore evicts was not examined; avoiding it would gain up to 0.4 s.

## A version that cannot restore

| Option | Result |
|---|---|
| A trial restore before the switch | Rejected: twice the memory, and it sees neither the state at the barrier nor a codec that fails on its own bytes later |
| Hold all new shards until each has restored, and otherwise return to the old version | Not built. Every output would wait for the slowest restore, and a source that the new version added may already hold acknowledged events |
| **The correction of poison records, with the version's start as its switch point** | Chosen. The old checkpoints and the input are retained anyway. It also frees a shard whose codec cannot write, or cannot read its own checkpoint, which had no way out either |
