# Resharding one stage

A change of a shard count was a [replacement](replacement.md): all stages drained to one barrier, which waited until no shard had a backlog.
So it failed when it was needed. Under overload the switch was cancelled, or paused all output for 81 s.
[Resharding](../docs/resharding.md) describes the result.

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

## Tried for ingest nodes, and not kept

Added ingest nodes take over open segments, but the backlog is in closed segments, which only their three replicas can evaluate. The trial
added a log's new nodes to the replicas of its closed segments, and then removed the overloaded ones. It ran in the simulation, with 3 nodes
growing to 12 under three times their capacity. Neither trigger reached 80% of linear throughput:

| Trigger | Result |
|---|---|
| All replicas report that they delay their readers | It never fired, although the three nodes were saturated. The added nodes evaluated nothing |
| All replicas have a load above 0.8 | A node that takes over a backlog is saturated at once, so the same segments moved again and again |

A further attempt should divide the backlog's bytes among the nodes once, and not follow their momentary load.
