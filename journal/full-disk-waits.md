# Waits for disk space that remain

`FullDiskWaitTest` has the first two as expected failures.

## A source that is far ahead fills the workers' own disks

The workers know that the source leads (`SourceWaits`), but only ingest nodes on the same disk read that.

| Option | Why not |
|---|---|
| The shard leaves the leading source in its logs, as it does a [leading producer](bug-unsealed-output-stops-at-half-disk.md) | Steps are applied in order. Those of the leading source precede the ones that release its rows, and need all of its rows |
| The workers report the lead, and the controllers defer that source's steps | Prototyped and withdrawn, as below |

In the prototype, each worker passed its `SourceWaits` to the leader through a shared variable, with the sealed bits only once its shards had half of their space. `StepCommitter` treated a leading source like a held one.
The test then drained by itself. The workers' disks stayed below 2.1 of 5.2 MB, and below 3.2 MB after a pause of all workers for 10 s. It was withdrawn, because it trades one stop for others:

- The rule looks at a buffer's oldest rows. If those await a key that the other source never seals, the deferral never ends, although the later rows need only the deferred steps. Withheld credit still lets marks pass, so today's rule lacks that stop.
- Stages that read only the leading source would wait for another source's seals, which breaks promise 6 where it holds today.
- Steps cannot be withdrawn. A new leader, or the end of a deferral, commits the whole backlog before the next report.

These three follow from the code, and were not run. A fix has to let a shard apply the steps of two sources out of order.

## A cycle that multiplies its records

[Feedback goes first](bug-cycle-at-full-journal.md), but a log is read in its order, so the cycle holds a whole generation of records. Admitting less input only helps until one record's descendants exceed the reserve.

**Fixed for stateless and other `ARRIVAL` cycles.** A stalled shard already spilled the rest of a chunk, and a checkpoint holds spilled output. It now also starts further chunks of the cycle's feeds (`OutputLog.allowsNextInput`), so the checkpoint passes them and the log is truncated.
512,000 records of 2,000 then drained in 16 s through journals of 5 MB, with at most 8 MB on each worker. Test: `FullDiskWaitTest.cycleThatMultipliesItsRecordsSpillsToTheWorkers`.

**Fixed for ordered cycles.** No checkpoint can hold the queued entries of a computed log, so that log now exceeds `disk_budget`, as far as the disk and the journal's index allow (`ReserveUse.ORDERED_CYCLE`). The sequencer still admits no further records meanwhile.
`WorkerBackpressureTest.orderedCycleDrainsABurstThatExceedsTheJournal` showed the need: an unrelated change of timing made it queue 21 MB at a budget of 8 MiB, and stop for good. Test: `.orderedCycleMultipliesItsRecordsBeyondTheBudget`.

On real processes with `disk_budget: 64MiB`, 4,000 records of 1 KB became 512,000. The stateless cycle had stopped at 258,188 before, and now delivered all. The ordered one delivered all both times, so only the simulation shows its stop.

**Cost.** A cycle can fill the workers' disks down to their reserve, whatever `disk_budget` says. **Open.** A generation that exceeds the workers' disks too.

## Related, and fixed

[An archive with a journal of a few seconds](bug-simulation-timeout-on-small-journals.md), and [large batches on an ingest node's disk](bug-endless-journal-compaction.md).
