# What an idle cluster costs

`bench --workload pivara --rate 10 --workers 9 --warm-up 65 --duration 30` runs 15 nodes, with a mark of 120 producers each second. The goal was 0.2 cores.
These are single runs on 32 cores at a load average of 130 to 160, so every cache is cold and only the differences mean much.

| Change | Server cores | Workers |
|---|---|---|
| Before | 1.87 | 1.31 |
| A reader skips its review while the metadata's version is unchanged; idle servers are polled every fourth round | 1.84 | 1.31 |
| Instead of the first: each log keeps its replicas while its own placement version is unchanged. And sparse input causes no urgent checkpoints | 1.57 | 1.02 |

The first attempt failed because steps and truncation change the version several times a second. The kept form also skips the choice of a server for such a log; that was not measured separately.

**The goal is missed.** By the profile, in cores:

| Part | Before | After | What would remove it |
|---|---|---|---|
| Compilation, in the second minute | 0.35 | 0.33 | Time |
| Choosing servers | 0.19 | 0.13 | Measured before the last change |
| Steps, checkpoints and ticks of shards | 0.27 | 0.23 | Sparse input needs no step in stages that it does not reach |
| Messages of workers | 0.18 | 0.22 | Writers' heartbeats every 40 ms, which the takeover within 240 ms needs, and probes of every idle log |
| Ingest nodes, without compilation | 0.28 | Not profiled | One heartbeat for all producers of a connection |
| Controllers | 0.12 | 0.12 | |

After readers began to [keep their logs' replicas](cpu.md#after-group-commits-and-parallel-collections), one run at a load average of 100 took 1.42 cores, of which 0.25 were compilation.
The nodes' threads still woke 8,000 times a second. At some 70 µs for a wake-up, that alone exceeds the goal, so it needs fewer messages and syncs, not cheaper ones.
