# Resharding one stage

A change of a shard count was a [replacement](replacement.md): all stages drained to one barrier, which waited until no shard had a backlog.
So it failed when it was needed. Under overload the switch was cancelled, or paused all output for 81 s.
[Resharding](../docs/replacement.md#resharding) describes the result.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Identity of the new shards | A new *generation* of the stage in the same pipeline version. Children get the next shard numbers, so every log id keeps one writer, and cursors only grow | A new version for the stage and everything downstream. The readers would restore their state although nothing about them changes |
| The barrier | One for each group of parents with a common child | One for the stage. Under overload, the parents' backlogs differ, and every parent would wait for the slowest to reach the fastest |
| Which reported positions count | Those of replicas that have computed again all that they may have voted for | Any two. A restarted replica is behind its own votes, so output beyond the barrier could be committed |
| Children before the barrier | Hold copies of the files only | Children that already follow the input. They would need no final checkpoint, but a second way to hand over; not built |

## Measurements

Each is one run on a shared 32-core machine, with a load average of 30 to 48. Every output was verified.

| Case | Result |
|---|---|
| Workers doubled under overload, with a backlog of 16 s | The command took 7 s. Throughput rose from 163,000 to about 308,000 events/s |
| 50 million keys at 200,000 events/s, one shard to two, with one flush and one copy | Flush 33 s, copy 15 s, pause 3.3 s. Output was up to 22 s late, which **misses** the target of 2 s |

During those 48 s the parent changed millions of keys, and compaction replaced the files that had been copied. Flush and copy are therefore repeated
until little remains, at most four times before the pause.

With that change, at commit `8f0f176f`, each case ran once on a 32-core AMD EPYC virtual machine without other jobs:

| Case | Result |
|---|---|
| 50 million keys, after a restart of all workers | The command took 67 s. Output was up to 11.9 s late, which still **misses** the target. A sink that does not read that stage was at most 0.6 s late. Verified |
| Workers doubled under overload, with a backlog of 17 s | The command took 9 s, and throughput rose from about 140,000 to 278,000 events/s. Verified |
| `bench --workload pivara --replace --workers 9` at 2M events/s | No figures: its timeout of 170 s ended the verification. The switches began 38 s and 59 s apart, not 22 s, so they were slow. The virtual CPUs waited 920 s for the host, and the cause is not known |

## Shortening the pause

The benchmark above had not hung. Its resharding waited 42 s for the flush of the cards' stage, so the switches and the verification came late.

| Finding | Change | Effect |
|---|---|---|
| A child that inherited 19 runs paused for a whole compaction, although it wrote none | A store pauses its owner only if that has written during the merge. A flush yields from 14 runs on | With the next row, 50 million keys were 2.5 s late instead of 11.9 s. Not measured separately |
| Each checkpoint and each pass of a flush read the pages of all 50 million clean slots | They search the flags | |
| At 670,000 rows/s a flush never gets ahead, and the children then miss their caches | No flush above 300,000 lookups/s: the changed state stays in the checkpoint | The command takes 12 s instead of 43 to 49 s. Windows were 2.1 and 1.4 s late in two switches, with one shard on a shared machine |
| Wrong guess: the rate of the first second decides. The close of a minute hid it, and the flush again ran for 45 s | The mean rate is checked throughout | |
| On busy workers the final checkpoint of 50 MB took 1.3 s, in the background class | A paused shard writes it with the weight of a restore | 0.3 s in the next run, under another load |

Results at commit `b5907eba`, one run each:

| Case | Machine | Result |
|---|---|---|
| 50 million keys at 200,000 events/s, one shard to two | 12 idle cores | Flush 53 s, copy 9 s. From the pause, 0.6 s to the activation, and 1.9 s until two replicas of both children ran. Output was 2.8 s late, against 0.7 s before; another stage 0.2 s. Verified |
| A backlog of 60 s, workers doubled | Shared, load 13 to 52 | The command took 8 s. The parents finished their step for 1.0 s, and the children ran 0.4 s later. Throughput rose from 144,000 to 278,000 events/s. Another stage was 1.1 s late, against 1.3 s before. Verified |
| The same at five times the capacity, with a second stage resharded too | Shared | The running step took 3.1 s, and the rest 0.6 s. The second stage was 2.6 s late: its checkpoint took 1.3 s on the saturated workers. The timeout of the run ended the verification at 93% |

At commit `e000f66c`, under a load of 80 to 90 and after a restart of all workers, the first case paused for 1.4 s and was 2.6 s late, against 1.2 s before. It was verified. The restart itself was 32 s late.

In the first case, 1.0 s of the pause is the wait of the new workers for their last download. Children that follow the input before the barrier would remove that and the cold start, and were not built.
