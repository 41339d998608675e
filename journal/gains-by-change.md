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
