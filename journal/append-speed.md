# Making an append cheap

**Problem.** An ingest node took 133 ns per event of `bench`, about 70 of them to receive, validate, write and
acknowledge. An entry holds 170 events and a client flushes every 10 ms.

**Method.** Runs on the shared machine differed by 60% with the neighbors' load. The three ingest nodes of one run do
equal work, so variants of JVM options or of the class path ran on different nodes of the same run. They then agree
within 2%. Profiles used `cpu-clock` every 1,009 µs with kernel frames. Figures are ns per event from a machine with a
load average of 15 to 40, on which the old node took 208; divide by 1.6 for an idle one.

## Roofline

| Operation, 280 KiB | CPU, µs |
|---|---|
| Sleeping and waking up, nothing else | 62 to 78 |
| `pwrite` and `fdatasync` in a reused file | 418, 458 |
| The same with `O_DSYNC` | 447, 518 |
| The same with `O_DIRECT` | 343, 416 |
| `pwrite` and `fdatasync` in a growing file (untouched guest memory) | 1,815, 1,972 |
| The same with `O_DIRECT` | 387, 492 |

A flush needs five wake-ups: the socket, the sync thread, the write, the disk's flush and the event loop. With `recv`
and the acknowledgement, the kernel takes about 38 ns per event. Each flush also finds the processor cache cold. A
dependent load costs about 150 ns, so **each object that an append reads costs 1 ns per event.**

## Changes

| Change | Before | After | From |
|---|---|---|---|
| Logs in arrays instead of hash maps; the tail keeps its segment's fields; no walk over committed entries | 27.9 | 15.6 | profiles |
| The repair scan skips complete logs | 2.3 | under 0.6 | profiles |
| Appends and acknowledgements encoded without reflection | 18.2 | 12.0 | profiles |
| Appends in 16 KiB messages of one frame, so that validation finds them in the cache (the batch parser changed too) | 9.9 | 5.4 | profiles |
| The event loop drives Netty: a yield does not sleep, and a cancelled timer wakes nobody | 440 wake-ups/s | 280 | scheduler counts |
| No replay of the AOT cache's compilations | 115.7 | 102.6 | one run, event loop thread |
| Index in `long[]` pages, cache in the write buffer: collector | 4.1 | 1.8 | one run |
| The same: event loop thread, which now copies an entry for each read | 90.0 | 91.8 | one run |
| The same: young collection pauses | 10-18 ms | 2-3 ms | one run |

Records that nobody waits for now join the next requested fsync. That made no measurable difference.

**The AOT cache had disabled the optimizing compiler for 2,900 methods.** Its training run uses only C1. JDK 25 records
the tier of each compilation and repeats it, so collections, `VarHandle`s, Netty and the codecs stayed in unprofiled C1
code in every node and command. The signs were frames such as `Unsafe.putLongUnaligned` in profiles, and 2,258 tier-1
compilations in the first 5 s. Commands that use only C1 keep the replay, which saves `analyze` 40 ms.

## Tried and not kept

| Option | Result |
|---|---|
| `AllocatePrefetchInstr=3`, `AllocatePrefetchStyle=0` | 138.6 and 139.1 against 139.5. The guess that non-temporal prefetches evict new entries was wrong |
| Young generation of 24 MiB, with the cache on the heap | Collector 51.5 against 5.3 |
| `MaxTenuringThreshold` 1 and 0 | Collector 5.0 against 5.3, and 13.6 against 3.9 |
| No transparent huge pages | Event loop 4 to 5 more; a worker's first pauses 66 ms instead of 214 |
| Netty's pooled allocator, no leak detection | Within 2% |
| `O_DIRECT` | Not built. It saves about 3 ns, and a repair or a lagging reader would wait for the disk on the event loop |
| fsync on the event loop | Not built. It saves two wake-ups, about 9 ns, and a slow disk would stop heartbeats and feeds |
| Asynchronous I/O | Not built. It saves one wake-up, and moves two to kernel threads where the benchmark would not count them |
| The third replica served every 40 ms | Not built. It would no longer hide the pauses of the other two |

### Compiler options

The compilers took 10 ns on an ingest node and 20 to 27 on a worker, between 20 and 40 s after the start. They compile
methods that run 30 to 100 times a second. Differences are against another node of the same run.

| Option | Event loop | Compilers |
|---|---|---|
| Default tier-4 thresholds | +6 to +9 | -8 to +8 |
| Tier-4 thresholds of 20,000 | +24 to +27, against the next row | -1 to -12 |
| Tier-3 thresholds of 20 | -6 to +4 | -5 to +5 |
| And tier-4 thresholds of 100 | -3 to +3 | -8 to +5; 16 s instead of 6 at the start |
| And no C2 for Netty, the control plane and streams | +1 to +5, permanently | -4 to -17 |
| Default inlining | -3 to -7 | +4 to +17 |
| Half the inlining limits | +7 to +8 | -1 to -10 |
| No uncommon traps | +3 to +16 | -1 to -4 |
| An AOT cache trained on a real ingest node and worker | +1 | -2 to -5, which is within the noise |

On an idle machine, two clusters side by side. A is `MaxInlineLevel=4` without inlining of streams or bimorphic calls.

| Options | Ingest: compilers + rest | Worker: compilers + rest | Server cores |
|---|---|---|---|
| Those of [main-job-speed](main-job-speed.md), two runs | 9.0 + 79.4, 8.6 + 77.8 | 21.9 + 76.6, 18.7 + 76.0 | 1.275, 1.218 |
| A | 6.9 + 81.5 | 18.5 + 87.5 | 1.283 |
| A, and no C2 for the control plane | 6.2 + 88.7 | 11.6 + 92.9 | 1.322 |
| A, and very high tier-4 thresholds | 8.2 + 93.9 | 8.3 + 95.1 | 1.365 |
| A, and C2 only for the data path | 5.5 + 93.5 | 10.5 + 96.0 | 1.356 |
| A, tier-3 thresholds / 7, tier-4 thresholds / 3 | 8.3 + 75.9 | 11.5 + 77.0 | 1.166 |

The guess that code which runs 50 times a second is as good in C1 was wrong. The last row compiles 20% more at the
start, which one-core machines cannot afford. Only the lower tier-3 thresholds were kept.

## Controllers

Three controllers take 0.09 cores at ten steps a second, and the goal of 0.05 is missed. A step wakes threads 55 times,
mostly inside Ratis, and no item exceeds 6% of a profile. More inlining in C1 and lower thresholds gained 2%; no
inlining lost 45%, so the time goes into cold code. Only fewer steps or another Raft library would halve it.
