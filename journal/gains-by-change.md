# What each change of speed gains

The [table](where-the-time-goes.md) measured these changes together. Here each row is the commit of one change, in the order of the history, so its gain is the difference from the row above. Bug fixes lie between some rows.

## The steady state

    bench --workload pivara --rate 1000000 --ingest-nodes 9 --workers 12 --warm-up 36 --duration 18 --event-start 2026-01-01T12:59:14Z

Three rounds ran through all builds on an otherwise idle machine with 32 cores. Two builds ran at a time, each on 16 cores and in its own network namespace. Every run was verified and sustained.
Bytes and segments are totals of the whole run, with the journals' preallocation and the clients' traffic. The host withheld up to 138 CPU-seconds from ten runs, most of all in the first round.

| Commit | Change | Server cores | GB written | Million TCP segments |
|---|---|---|---|---|
| `125aedde` | Release 0.4.0 | 9.0, 8.2, 8.0 | 15.7, 16.0, 15.5 | 1.30, 1.34, 1.31 |
| `6c7d3edb` | The fixes of feature level 5 | 9.7, 8.0, 8.4 | 15.0, 16.5, 16.5 | 1.08, 1.31, 1.32 |
| `efad8a1d` | Digests are applied in batches | 8.1, 7.7, 8.0 | 16.4, 16.9, 16.4 | 1.29, 1.32, 1.30 |
| `ea8d55e1` | A bitmap of accessed slots | 8.4, 7.7, 8.3 | 16.4, 17.0, 16.2 | 1.30, 1.33, 1.32 |
| `0b48a360` | A lower fixed cost of a batch | 8.3, 7.7, 8.0 | 15.4, 16.0, 16.4 | 1.25, 1.29, 1.32 |
| `4b3a5522` | Journal files are reused | 8.4, 7.4, 8.1 | 15.8, 16.8, 16.6 | 1.29, 1.33, 1.33 |
| `47f8b101` | Repeated columns are stored once | 8.2, 8.1, 8.6 | 16.4, 15.7, 16.1 | 1.32, 1.28, 1.34 |
| `fc84f9e4` | Rows are folded before a checkpoint | 8.5, 8.0, 8.9 | 15.3, 16.2, 15.8 | 1.28, 1.33, 1.34 |
| `a775ccbe` | A checkpoint is weighed against its input | 8.8, 7.8, 8.4 | 15.3, 15.5, 15.9 | 1.32, 1.31, 1.32 |
| `d547e1d4` | A file's last records are copied at once | 9.0, 7.8, 8.4 | 15.4, 16.1, 16.1 | 1.33, 1.31, 1.33 |
| `d3b8fb4a` | Fewer probes and polls | 8.8, 8.2, 7.8 | 14.1, 15.8, 15.3 | 1.06, 1.22, 1.17 |
| `91fc2eb4` | One run for several chunks | 8.8, 7.9, 7.9 | 13.8, 15.7, 15.6 | 1.14, 1.21, 1.20 |
| `d28f8db9` | A cycle's credit on request | 7.6, 7.9, 7.8 | 15.6, 15.6, 15.2 | 1.17, 1.17, 1.15 |
| `d774eae5` | Sporadic output shares a sync | 7.9, 7.8, 8.0 | 15.4, 14.8, 15.3 | 1.18, 1.16, 1.17 |
| `0087e9e8` | Overlapped cache misses of appends | 8.2, 8.2, 7.3 | 15.2, 14.7, 14.8 | 1.18, 1.17, 1.18 |
| `cccc6f84` | Flags are loaded before their reset | 8.4, 8.1, 7.4 | 14.9, 14.9, 14.9 | 1.17, 1.18, 1.17 |
| `5b34ac5e` | The send window | 7.6, 8.4, 7.6 | 14.3, 14.4, 14.7 | 1.10, 1.18, 1.16 |
| `8dda8db7` | No leak sampling, and fewer counter checks | 7.8, 8.4, 7.8 | 15.0, 14.4, 14.8 | 1.18, 1.17, 1.17 |
| `1605a362` | A checkpoint's syncs count too | 7.8, 8.0, 7.5 | 14.9, 14.7, 15.1 | 1.18, 1.15, 1.18 |
| `0851d90f` | The last of these changes | 8.0, 7.8, 7.6 | 15.2, 14.5, 15.1 | 1.18, 1.16, 1.20 |

- **No single change lowers the CPU time by more than its noise**, which is about 0.4 cores. Together they take 7.8 cores instead of 8.3, by the medians, and the ranges overlap.
- Only the probes and polls show by themselves: 11% fewer segments.
- The bytes fall by 4% against the release, and by 8% against `6c7d3edb`, in steps that are within the noise. On nine servers at twice the rate they fell by 30%. This run is short, so the preallocation and the first checkpoints weigh more.

## Recovery, a saturated link and an open storm

These ran in three rounds on the same kind of machine, each in its own network namespace, and all were verified. The host withheld at most 44 CPU-seconds from half a round.
Each change follows its parent commit in the tables. Older builds got the corrections of `bench` from `a2753676` and `abd06544`, so that all have the same load generator.

### A power loss

The [command of the recovery](power-loss-recovery.md#runs-on-an-idle-machine) ran with `--duration 60` on 16 cores, beside another such run. The load ends 54 s after the restart.
A run with an asterisk had the lighter open storm beside it instead. **Those are the three fastest, so they are not comparable.**

| Commit | Change | Current after the restart, s | Checkpoints copied | CPU-seconds of the ingest processes in their first 40 s |
|---|---|---|---|---|
| `125aedde` | Release 0.4.0 | over 54, 31\*, 46 | 703, 305\*, 708 | 233, 187\*, 225 |
| `a2753676` | | over 54, 53, 45 | 414, 475, 387 | 238, 232, 226 |
| `1ad1be65` | No copy from a worker that is catching up | 52, over 54, 40 | 313, 286, 195 | 225, 237, 210 |
| `e74cc832` | Bounded evaluations of a span | over 54, 39, 40 | 226, 171, 226 | 235, 218, 216 |
| `eab9bbfc` | | 44, 40, 36 | 148, 198, 219 | 224, 223, 203 |
| `8cfbd843` | A backlog's spans are shared with SEAL stages | 43, 41, 41 | 303, 173, 289 | 220, 219, 209 |
| `85fb9be8` | Replays are served by their density | 36\*, 48, 35\* | 95\*, 260, 77\* | 211\*, 223, 202\* |

So `85fb9be8` ran three more times on another machine, each time beside one other build:

| Other build | Current after the restart, s: the other; `85fb9be8` | Checkpoints copied | CPU-seconds that the host withheld |
|---|---|---|---|
| `8cfbd843` | over 54; over 54 | 310; 268 | 109 |
| `125aedde` | over 54; over 54 | 471; 233 | 49 |
| `8cfbd843` | 48; 47 | 312; 263 | 8 |

- **No single change shortens the recovery by more than the noise.** `8cfbd843` is no faster than its parent, and copied more in two runs. Nor is `85fb9be8`.
- Only `1ad1be65` shows by itself: a third fewer copies, by the medians. The ingest processes' CPU time does not show the evaluations that `e74cc832` saves.
- All servers together took 546 to 598 of the 640 CPU-seconds, in every build.

### A saturated link

Three controllers, ingest nodes and workers ran as processes, with their data on tmpfs. `bench --cluster DIRECTORY --rate 900000 --warm-up 20 --duration 50 --time-scale 3600` reached them through a veth pair, and shared six cores with them.
It offered about 385 Mbit/s. From second 20 to 50, `tbf rate 200mbit burst 256k latency 50ms` limited its side. The five builds ran at the same time.

| Commit | Change | Longest wait for an acknowledgement, s | Median of each second's longest, under the limit | Latest output, s |
|---|---|---|---|---|
| `125aedde` | Release 0.4.0 | 9.2, 8.4, 8.8 | 3.7, 4.9, 5.1 | 21.1, 21.4, 20.7 |
| `0da85a89` | | 7.0, 8.6, 8.9 | 4.7, 5.0, 6.0 | 20.6, 20.3, 21.2 |
| `5b34ac5e` | The send window | 1.6, 1.3, 1.4 | 0.7, 0.8, 0.9 | 16.9, 17.3, 17.0 |
| `f4964140` | | 1.3, 1.3, 1.5 | 0.8, 0.8, 0.8 | 17.2, 16.5, 17.0 |
| `eb921dd1` | The base delay is measured by draining | **2.2, 1.9, 1.9** | 1.1, 1.0, 1.1 | 17.8, 16.9, 17.5 |

Every build sent 192 Mbit/s under the limit, and none had an election. The window shortens the longest wait to a sixth.
**`eb921dd1` lengthens it by 0.6 s**, and one run missed the target of 2 s. That commit [fixes a bug](bug-higher-latency-throttles-producers.md#second-fix-measuring-the-path), so it stays.

### 5,000 producers open

The [case](open-storm.md) ran on six cores.

| Commit | Change | Peak lateness, s | Time until all are open, s |
|---|---|---|---|
| `125aedde` | Release 0.4.0 | 11.6, 6.6, 11.7 | 10, 10, 9 |
| `b97227bf` | | 16.2, 10.0, 6.1 | 12, 10, 8 |
| `1ee38a46` | Admission follows the writers' contact | 2.5, 2.7, 3.0 | **11, 14, 17** |

In the first run of `b97227bf`, 544 producers failed, so the seconds with their failed sends could not be verified. No other run had a failure, and none had an election.

## Not measured by themselves

| Changes | Why |
|---|---|
| `53b303d7` and `5dc1204f`: flushed pieces and spaced checkpoints | They need a throttled disk for each zone, which these rounds did not set up. [One or two runs](send-window.md#results) on a busy machine are all the evidence |
| The send window under a limit of the disk or the cores | The same: one or two runs, with other changes |
| `97704ebc`, `bd8cb434`, `a0822c6b` and the rationed moves of `eab9bbfc`: relays, slow servers and moves | Their faults showed on hundreds of machines. The [runs on 500](where-the-time-goes.md#second-table) measured them together, and only once for each build |
| What `eab9bbfc`, `8cfbd843` and later changes gain when ingest nodes are added | That case [still fails on processes](ingest-scale-out.md), and was not run for each commit. The later changes have only simulated figures |
| Any change on nine servers, or with `main` on many machines | The pairs there compare only the first and the last build. On one machine, packets cost less and a power loss keeps the page cache |
| Changes without a row in the steady state, such as `c7094d8a`, `628ce169` and `f0ab27af` | Each is contained in the next row, with others |

## The cost of the later fixes

The fixes from `0851d90f` to `b30ae6c9` add the vote memory, a scrubber, clock readings between callbacks and confirmations of log ends. Three alternating runs at 2M events/s on an idle machine show no cost beyond the noise. All were verified and sustained.

| | `0851d90f` | `b30ae6c9` |
|---|---|---|
| `main` with `--producer-credentials`: server cores | 2.08, 1.85, 1.99 | 1.92, 2.04, 1.94 |
| Its acknowledgement p99, ms | 22, 20, 23 | 21, 21, 21 |
| `pivara`: server cores | 10.6, 9.7, 9.2 | 10.4, 9.3, 9.4 |
| Its seal to delivery p99, s | 1.22, 0.94, 0.98 | 1.05, 0.96, 0.90 |

Neither workload has lookups or a short disk, so the costs of those fixes are not measured.
