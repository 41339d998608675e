# Small journals were too slow for their input

**Found by** five simulator seeds at commit 0851d90f, all with journals of 160 to 288 KiB, which one seed in ten has. None of them stopped for good. Three still failed at 078589da.

| Seeds | Wait | What the trace showed |
|---|---|---|
| `--groups` 8100020 | The producers' outcomes | 35 producers had up to 1,200 operations each to save, and saved about 8 a second each |
| `--event-time` 8100072 | A new total | A backlog of about 900 operations for each producer, who saved about 9 a second |
| `--archive` 8100077, 8100119, 8100146 | A new total | An injected stall lasts 40 s, logs were not truncated meanwhile, and the journals filled within seconds |

**Rejected attempt.** Commit dd3e12e0 applied the timeout to each 500 operations of the backlog, and healed the archive after 60 s without a total. It was reverted, because it made the limit more lenient.

## Space returned only every 2 to 5 s

**Cause.** A full journal passes its size once for each truncation. That followed a checkpoint, the shards' report (each second), a restore point (each 4 s) and the truncator's tick (each second).
Restore points came sooner only during the alarm of a full journal, which needs 5 s without credit. A journal that each truncation relieved never raised it.

**Fix.** A heartbeat says whether the journal was full in the last 10 s (`NodeReport.isJournalShort`, `TruncationDemand`). Meanwhile shards are reported and logs truncated every 200 ms, and a restore point starts every 250 ms.
One turn then takes about 1.4 s with an archive, most of which is the shortest interval of checkpoints. In `SmallJournalTest` with a journal of 1.4 s of input, that just kept pace.

**Rejected.** Hurrying before the journal is full, by its rate of writes: the workers' checkpoints would need the same signal, which also decides whether they read ahead.

**Cost.** Up to four restore points and five truncations a second while a journal is short. The limit on the offsets that the truncator compares each second is unchanged. At feature level 4, only the alarm reaches the leader.

## One stalled request stopped truncation for 40 s

| Option | Result |
|---|---|
| A shorter `IDLE_TIMEOUT` | Not built. Socket buffers hide the progress of a slow link for that long |
| Cancel the request, and repeat it | Not built. Interrupting a write to a hung file system blocks the caller |
| Copy each object, so that two attempts can share nothing | Not built. It costs a copy of all archived bytes |
| **Repeat it beside the first attempt (`HedgedObjectStore`)** | Chosen. The pool replaces a buffer that the slower attempt may still read |

A key never gets other contents, and the protocol already allowed a failed write to take effect late. The delay is twice the slowest recent request, so a store that is always slow gets each request once.
The first version counted the abandoned attempts toward its limit of eight. Those last 40 s, so a stall every 2 s reached the limit, and producers waited for 10.4 s.

**Cost.** Stalled writes can hold as much heap again as one pool of transfers, plus one object. A write beyond that still waits for 40 s, and so does everything once 16 stalled requests occupy a process's threads.

## On real processes

One run each on a loaded machine, before and after both fixes.

| | 078589da | After |
|---|---|---|
| `produce` of 700 MB with `disk_budget: 64MiB` and a `file:` archive, s | 45.0 | 25.9 |
| `cluster backup` while S3 never reads one upload, s | 41.6 | 2.9 |

## Tests

`SmallJournalTest` and `HedgedObjectStoreTest`. The simulations also [compacted their full journals without end](bug-endless-journal-compaction.md).

## Open: seed 8100072

Its producers offer about 33 operations a second each, and the cluster saves fewer, so the second wait for a total begins with a backlog.
One worker has about 18 shards in 64 KiB of memory. Its evictions and merges have a few KiB each, and the simulation delays each background task by up to 5 ms. One of its replicas took 3 s for each output entry, and held back the truncation of the full journals.
The stage's sink also frees its share only when both consumers have committed, which they do about every 2.4 s.

| Code, one run each | First wait, s | Second wait, s |
|---|---|---|
| 078589da | 52 | Over 60 |
| With the faster truncation | 50 | Over 60 |
| That, with a twentieth of the simulated delay, as a diagnosis only | 38 | 29 |
| The faster truncation, and a store that does not pause for writes or a merge of at most 16 KiB | 33 | 48 |
| That, and the end of the needless compaction | Not recorded | Over 60 |

The store's change was withdrawn, because it did not fix the seed, and simulations would reach that pause less often. Passing a slow third replica sooner was not built: it would copy checkpoints when the disks can least afford them.

**Seed 8100020 is open too.** It passed with the faster truncation alone, and failed the same wait again at c5aad27a, where other changes had given it another schedule. That run was not traced. The three archive seeds and 9100242 pass there.

**Reproduction.** `sealflow simulate --event-time --seeds 8100072` or `--groups --seeds 8100020` at c5aad27a, which take minutes. There is no directed test.
