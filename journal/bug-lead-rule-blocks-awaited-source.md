# The limit on leading producers blocked what frees the space

Cases `interval-join-blocks-awaited-source`, `second-stage-blocks-awaited-source` and `leading-producer-fills-disk-with-threshold`, from an independent model-run test of two earlier patches of [the rule](disk-claims.md#leading-producers).

**Symptom.** With half of the disk free, the only source that could release the waiting rows got no credit. And a leading producer filled the workers' disks with a threshold's windows, so that the rows that close them no longer fitted.

**Cause.** Both rules guessed from the plan. The ingest nodes compared the closed times of a stage's sources, which an interval makes incomparable, and charged a lead in one stage with the rows of another.
The workers took a stage's mode for the answer to whether its windows come from a leading producer.

**Fix.** The node that knows the fact reports it.

- A buffer evaluates its own release condition for its oldest rows. Each term is either closed for them or awaited. A worker adds both sets of sources for its large buffers to its disk claim (`SourceWaits`), and an awaited source never leads. `Stage.hasAlignedSeals` is deleted.
- A probe reply says whether a probed log leads within its source. Only then do windows whose output needs no seal stop at half of the disk. A new reader assumes a lead, because a pause restarts the reader.
- A shard read on whenever a journal stopped a lagging producer, which overload makes frequent. In a simulation, each such moment admitted up to 80 batches of the leader, until the disk was full. A journal now reports a blocked seal only if the existing steps will not free most of that log.

**Wrong guess.** That the usual probes would find the leader. They omit the logs that advance, so the shard now asks for a probe of all.

| Rejected | Why |
|---|---|
| Let a withheld log proceed when nothing else advances | That is the state before a late producer starts, so the leader would fill the disk again |
| A source leads only if it does so in every stage | Still compares times, and any small stage over that source alone removes the limit |
| A smaller share for windows that need no seal | The two cases that must pass use 30% and 50% of their disks; any share only moves the stall |
| The source's name in `ClosedRegion.Part` | Snapshots store that record |

**Cost.** While a producer leads, also an idle one, output that needs no seal waits for the next step once the windows take half of the disk. At feature level 4, replies lack the field, and such a stage reads on as in 0.4.0.
The claim of a stopped worker keeps its sets until it runs again, or until another worker of the disk awaits the source.

**Test.** `ShortDiskTest.sourceThatTheWaitingRowsAwaitKeepsItsCredit` and `.leadingProducerLeavesSpaceInTheWindowsOfAThreshold`.

## Closed windows kept the disk full

**Symptom.** The threshold's test made no progress, already at the commit that added it. Two of three replicas stopped in step 29, with 2 of 5 MiB free.

**Cause.** The rule held. But closing a window frees only the files that have no other window, and none of these replicas' seven runs (3 MB) had been freed.
An eviction must leave half of the files' size for compaction (1.4 and 1.6 MB), so it was refused. A merge asked for the whole size of its input files, closed windows included, and deleted ranges never made one due. So nothing could free the space. The third replica had merged in time.

**Fix.** After a refused eviction, a store rewrites single runs of which over a quarter is in deleted ranges. A merge whose input files exceed the free space asks only for their live part, which it estimates from their indexes. Neither runs on a disk with enough space.

**Wrong guess.** That skipped probes hid the leader. A trace of the replicas showed the lead throughout.

**Open.** A blocked seal still admits the leader's rows: 81 entries in step 22 of this test. A run whose live part exceeds the free space cannot be rewritten.

**Test.** The same simulation, and `SortedStoreTest.sparseRunIsRewrittenInLessSpaceThanItsFile`.
