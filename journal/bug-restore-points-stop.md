# How the archive waited for ever

The first three faults were found by independent model-run tests.

## A retry whose input was truncated

`restore-points-stop-after-outage`: a point that merges small objects reads archived entries again, but truncation was held only beyond the previous point. A commit during an outage deleted the range, and `EntryCopier` retried it without end.

Planning again was not enough by itself: a sink with a `retention` is truncated every second, so a slow store could lose that race each time. `PointWriter` now holds the ranges that it repeats.
A copy without progress for 15 s, and with an attempt for each replica, fails the point. The next one is captured anew, after a backoff of up to 16 s, because a failed attempt leaves its objects until one succeeds.
The leader's own writes are still repeated until they succeed, since they need nothing that can vanish.

Test: `ArchiveFaultTest.sinkThatIsCommittedWhileItsObjectsAreMergedStopsNoBackup`.

## A write that S3 never read

`stalled-s3-upload-stops-restore-points`: no timeout of `HttpURLConnection` applies to a write.

| Option | Result |
|---|---|
| The SDK's timeout for a whole call | Not built. It would fail every transfer on a link below about 70 KB/s for each connection, and it leaves a hung file system alone |
| **Fail and interrupt any operation after 40 s without progress (`OperationPool`)** | Chosen. S3 runs on virtual threads, whose interruption closes the socket |

One stalled request still delays the restore point by those 40 s. `SimulatedObjectStore` has such requests, some of which take effect after their failure.

Test: `OperationPoolTest`, with a socket that nobody reads.

## A failure that outlived its attempt

`repeated-restore-fails-after-object-is-replaced`: the leader kept a node's report of a corrupt object until the download had finished, so each repeated command failed at once and stopped the download.
A report now belongs to one start of its node, and fails the command only until the node's next attempt begins.

Test: `ArchiveFaultTest.replacedObjectIsNotReportedDuringSlowDownload`.

A worker that never started after a restore also kept the archive from being cleaned, even once it was drained. It now leaves the pending downloads when it has no replica.
Test: `ArchiveFaultTest.restoreContinuesAndFinishesWithoutWorkerThatNeverStarts`.

## Truncation never ran between two captures

Found by the simulator (`--archive`, seed 165, one of 80). At a full journal, restore points follow each other without a gap, and a capture that waits for replicas takes a second. Truncation skipped its tick during a capture:
41 ticks in a row, although only truncation could free the journal. A skipped round now runs before the next capture. Test: `ArchiveFaultTest.truncationRunsBetweenConsecutiveCaptures`.

**Not fixed: seed 7002429,** which looks alike, and which this did not change. Nothing is stuck there. Its journals hold about 800 KB, and space returns only after a checkpoint, its upload, a restore point and a truncation,
every 2 to 5 s. That passes less than the producers offer, so the backlog of an earlier fault grows, and no current window closes within 60 s. The seed passes on later code, probably only because its schedule has changed. It failed again at 6c7d3edb, and passed at d35c6258.

Seed 7024 of `--lookups --event-time`, which fails in release 0.4.0, is no wrong answer either. With a memory budget of 32 KiB, one stage applies about one step a second while its checkpoints stay pending, so the replacement waits for its backlog.
Nothing waits for memory there. Twenty stages share that budget, so nearly every slice of a step evicts, and a trace of the stage showed that it then waits for the worker's queues of writes and merges.
The simulation delays each such task by up to 5 ms, which allows 800 a second; the workers ran 420 to 740. With a twentieth of that delay and nothing else changed, the seed passes on 0.4.0. So it is an overload of the simulated threads.
Writing small batches on the event loop would avoid it, but would remove nearly all background work from the simulation, and was not built. On 0851d90f, the seeds 7000 to 7300 pass with `--replace` and with `--reshard`.
