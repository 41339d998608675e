# The fixed costs of an entry and of a batch

## Problem

`main` at 2M events/s did 2.1 times the peer's events per server CPU-second, and had become 10 to 32% worse than 25aab069. The target was five times the peer. **It is missed.**
On nine servers, the workers' loops of `pivara` took twice as long as on one machine, because 12 shards and six servers in each zone make batches of about a thousand rows.

## Result

Three alternating rounds of `bin/sealflow bench --warm-up 20 --duration 30` on an idle machine with 32 vCPUs, all verified and sustained. Two clusters ran side by side, on 16 vCPUs each:
the first two columns, and then the last two.

| | 25aab069 | 6c7d3edb | 6c7d3edb with the changes below | 1293ad7e |
|---|---|---|---|---|
| Server cores | 1.65, 1.52, 1.42 | 1.74, 1.67, 1.57 | 1.52, 1.43, **1.60** | 1.55, 1.43, **1.56** |
| Of which ingest nodes | 0.89, 0.79, 0.75 | 0.88, 0.84, 0.78 | 0.74, 0.68, 0.77 | 0.75, 0.70, 0.76 |
| Workers | 0.69, 0.66, 0.61 | 0.78, 0.76, 0.72 | 0.71, 0.68, **0.76** | 0.72, 0.66, 0.72 |
| Acknowledgement p99, ms | 29, 28, 28 | 21, 20, 20 | 20, 19, 20 | 21, 20, 21 |
| Seal to delivery p99, ms | 192, 178, 176 | 274, 299, 222 | 164, 238, 256 | 235, 179, 228 |

The changes save 9% in the median, and the third round is worse. The total now equals that of 25aab069 within the noise: ingest nodes take less, and workers about 0.05 cores more.
That is 1.3M events per CPU-second, or 2.3 times the peer's earlier 560,000; the peer was not run again. Seal to delivery is still later than in 25aab069, although a run has only three closes.

## Method

The development machine ran at load averages of 30 to 125. So each variant ran in one zone of the same verified cluster, whose zones do equal work, with the zones rotated between runs.
Figures are millicores for one replica, 24 to 54 s after the load began, from the scheduler's counters for each thread and from async-profiler (`cpu-clock`, 1,009 µs).
Event loops with the same code differ by about 2%. A whole cluster takes three times these figures.

Profiles need `-XX:+DebugNonSafepoints`. Without it, the time of `CacheFlags.recordAccess` appeared in `copyToSnapshot`, and that of the sharding loop in `ArrayList.grow`.

## Changes

| Change | Where | Before | After | The event loop, in each run |
|---|---|---|---|---|
| Digests are applied in batches of 4,096 events, or when a checkpoint or a recovery reads them | Ingest | 29 | 18 | 254 to 235; 259 to 243, 243; 256 to 250, 249 |
| The misses of a message's appends, and of a batch of digests, overlap | Ingest, `handleAppends` | 48, 51 | 39, 41 | 239 to 229; 255 to 243, 244 |
| Accesses read a bitmap, and only the slots with flags are reset | Worker, `recordAccess` | 21 | 12 | 213 to 207 |
| Those flags are loaded before they are stored | Worker, `recordAccess` | 12.7 | 8.8, 7.7 | Within the noise |
| `HeapPrefaulter` starts no MBean server | Once in each process | 490 ms | 20 ms | |

The MBean server started when the old generation reached 32 MiB. On an ingest node that was about 50 s after the start, and its classes caused 500 compilations. A node on which it fell into
a 36 s interval took 23 millicores more in its compilers and other threads than one on which it did not. The replacement calls a class of the JDK that is not public; `NodeJvmTest` checks that it works.

For `pivara`, the code for each batch lost its streams and a search for the next step, and an arena now keeps its most recently used constants. These were 2% of the workers' time on nine servers.
They were measured only together with a prototype that woke shards less often: in one run, the shards' quanta took 222 instead of 258. A run of them alone was not sustained, at a load average of 180.
Merging chunks up to 8,192 rows instead of 2,048 gave 208 in that first run. It was not repeated, and is not adopted.

## Tried without gain

| Idea | Result |
|---|---|
| A feed encodes one column for all 12 shards before the next column, so that its source stays in the cache | 162 and 160 ns for each event, against 162 and 157. Gathering is bound by its instructions. Withdrawn |
| `recordAccess` loads all flags first, and stores only those that change | 12 to 13 instead of 21. The bitmap gains more |
| Tier-4 thresholds a fifth as high | Compilers 62 and 79 on an ingest node and a worker, against 76 and 82; loops unchanged |
| Those thresholds a 25th as high | Compilers 59 and 90 against 55 and 72; loops 208 and 165 against 215 and 168 |
| No tiered compilation, with a threshold of 300 | Compilers 42 and 97 against 44 and 82; loops 242 and 196 against 235 and 194 |
| Only C1 | Compilers 6 and 6; loops 398 and 340 against 216 and 168 |
| C2 without eight of its optimizations and without type speculation | The worker's compilers 67 against 72, and its loop 176 against 168 |
| Prefetching further ahead of allocations | Loops 244 and 200 against 243 and 197 |

**Wrong guess:** that deoptimizations keep the compilers busy. In 32 s, C2 compiled 318 methods on an ingest node and 339 on a worker, of which 41 and 35 were recompilations.
The others had just reached their threshold, and none took more than 4% of the time.

| Not built | Estimated gain | Why not |
|---|---|---|
| Replicas compute the hashes of recent events from the stored batch, and entries carry only sums | 20, and 22% of `main`'s bytes | The replicas would need the client's hash function and each earlier input definition, in a new entry format |
| Entries stay on the heap until the feed has read them | 5 | Most of the copy's cost is its cache misses, which the feed would then take |

## What separates it from five times the peer

The target is 0.7 cores, or 230 for an ingest node and a worker together, with nothing for the controllers.

| Ingest node | | Worker | |
|---|---|---|---|
| Kernel: sockets, wake-ups, writes and syncs | 95 | Probes, which wait for memory | 55 |
| Feed: read, decode, filter, encode | 55 | Aggregates, bounds and retained rows | 45 |
| Validation, index and digests | 40 | Steps, closes and checkpoints | 25 |
| Frames, decoding, and encoding for the journal | 35 | Sockets, decoding and timers | 45 |
| Compilers and collector | 45 | Compilers | 75 |

The kernel's part, the probes and the compilers alone are 225. The compilers' part ends in a long run. The rest is flat: apart from the probes' first load, no method takes more than 12.
