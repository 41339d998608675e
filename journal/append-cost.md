# The fixed costs of an entry and of a batch

## Problem

`main` at 2M events/s did 2.1 times the peer's events per server CPU-second, and had become 10 to 32% worse than 25aab069. The target was five times the peer. **It is missed.**
On nine servers, the workers' loops of `pivara` took twice as long as on one machine, because 12 shards and six servers in each zone make batches of about a thousand rows.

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
They were measured only together with fewer wake-ups of shards.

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
