# The whole-cluster simulation

**Problem.** Each module passed its own seeded fault tests against models of its neighbors. Nothing ran the real assembly, in which the journal's credit, the workers' checkpoints and the controller's truncation depend on each other.

**Design.** One fixed pipeline in 16 variants, compiled once for each thread. The source is also a sink: it gives the exact set of saved events, which is checked against the producers' outcomes and then fed to the oracle. Each seed enables a random subset of the fault kinds. A seed costs 0.42 to 0.6 CPU-seconds; the profile is flat, and the hottest method has 9%.

## What it found

The first version passed 6,000 seeds, and so showed nothing. Every finding came after partitions, small journal budgets, bursts of 1,000 rows and a second round of faults were added.

| Fault | Seen in | Fix |
|---|---|---|
| Events fill the ingest journals, so an `ARRIVAL` output gets no credit, its shard takes no checkpoint, and nothing is ever truncated | 2 of 1,500 seeds | Small output logs keep credit |
| Such an output exceeds its share, and is truncated only behind a checkpoint that waits for it | 3 of 800 | The checkpoint waits 2 s at most |
| A state file that is damaged after its download is restored unchecked | 1 of 1,500 | Its checksum is verified when it is read |
| A replica reports a tail with a corrupt entry that no peer has, and the recovery never ends | 1 of 6,000 | The tail shrinks, and is untrusted until it has grown again |
| One large cut uses the whole reserve, and stops the stage that would free it | 1 of 6,000 | See below |
| Restarted replicas get no credit to recompute their stored entries, which therefore stay uncommitted | 1 of 4,000 | Recomputation needs no credit. The first fix above had introduced this |
| A stalled replica's checkpoint counts as one of the two newest, and holds truncation for ever | 1 of 40,000 | Checkpoints are ranked by their offsets |

Wrong guesses:

- Bands of the reserve (large logs stop at one half, small ones at three quarters) did not end the large-cut deadlock, because one unit of work can cross both. Small logs now ignore the budget and obey only the disk's free space. On a disk that is really full the deadlock remains possible.
- Three stalled seeds looked merely slow. With a timeout of 600 s they still failed, which led to the last two fixes.
- The quorum check first failed on a closing writer that announced a recovered end. That end is committed by the recovery, and is now exempt.

## The 13 stalls of the first 100,000 seeds

The metrics at the end of a failed seed did not tell a deadlock from slow progress. `--trace` now logs every journal, truncation offset and shard once a second, which sorted the 13 into three kinds.

| Seeds | Cause | Fix |
|---|---|---|
| 39967, 56571 | A duplicated poll restarted a feed stream, whose first chunk now covered one entry more. The reader dropped it as a duplicate, and the chunk counts were equal. The reader was the log's new writer, so the log never grew again | `Status` counts entries, not chunks |
| 6007, 8608, 11660, 12043, 35858, 35876, 40519, 79511, 90510 | Overload. Credit returned for an instant every 12 to 18 s, and the first producer whose heartbeat saw it took all of it. In 6007 one producer saved nothing for 45 s, so no window closed. Meanwhile each output drained at 1/16 of the reserve for each round of checkpoint, commit and truncation | Shares for producers, and larger shares for outputs |
| 41528, 53841 | The journals reached a budget of five or six files while the controllers were cut off | The check was wrong; see below |

The overload was measured with a copy of the simulation that always draws the highest load and the two smallest budgets, on 60 seeds. Times are virtual seconds from healing to the first new total; 60 is a failure.

| Variant | Failed | Mean | Three longest |
|---|---|---|---|
| Before | 2 | 8.2 | 50, 60, 60 |
| A share for each producer | 2 | 6.4 | 32, 60, 60 |
| Also: entries beyond a gap do not count | 1 | 7.0 | 27, 36, 60 |
| The same, with an eighth of that producer share | 0 | 6.3 | 31, 43, 46 |
| The third row, and outputs share the whole reserve | 0 | 2.8 | 6, 6, 13 |

The wrong guess was that fairness alone would do. It exposed a deadlock instead: an output's first entry was lost and a later one stored. That one counted toward the log's share, so the first was refused for ever, and no truncation could free an uncommitted entry. Throughput came only from the last row.

Not built: credit in bytes instead of a flag. One entry can hold 8,192 rows, so it would not have bounded the excess at these sizes, and at the default sizes the write window is 1/64 of the space for entries in flight.

**A full disk.** Fixed shares let several upstream outputs use the whole reserve and stop the stage that would free them. A share of a quarter of the remaining space left nothing for the 18th log; the remaining space divided by the number of logs serves all 30 of the test. A step whose rows a downstream stage can hold in neither memory nor disk still waits for space, with an alarm.

**The independence check.** It demanded `none` output for as long as the controllers are absent. Truncation and subscriptions need the controllers, so a finite journal must end in backpressure; ignoring `disk_budget` instead would fill the disk. When two journals are at their budget, the check now lifts the budget and requires the output within the same 10 s, with the role still absent. Any other wait for the role still fails: the patch `write-only-with-controllers` is detected by seed 100. At the highest load, 8 of 120 seeds needed the budget lifted, and all then continued.

A model that had not written this change read it, and judged it as strict as promise 6 demands. The promise forbids waiting for a role; the design also requires backpressure on a full journal, and truncation only through the controllers, so the old check demanded more than the design can give. The new branch adds space and nothing else: the role stays isolated, and the required row is the same. Two limits remain:

- While two journals are at their budget, a wait for the role that ends by a timeout of 10 to 20 s would pass. Seeds without an exhausted budget, which are most, still fail on it.
- Any two full journals lift the budget, even if they do not hold the stalled log. A stall with another cause still fails after the second 10 s.

The promise therefore holds for an outage only until `disk_budget` is used up, as docs/guarantees.md says.

## Second reading of two late changes

- **Truncation behind the furthest checkpoints** was safe, but could stall. It ranked checkpoints by the sum of their offsets, so a stopped replica that was far ahead in one log stayed among the best two, and held back another log for whose truncation its peers waited. It now takes the pair whose minimum is furthest.
- **The 2 s limit on an `ARRIVAL` checkpoint's wait** loses nothing: the checkpoint holds the unwritten and the uncommitted rows with the log offset from which to subtract, and each restored replica confirms them again. It has one cost. A row that only a faulty component produces can be copied to a rebuilt peer, and then counts as confirmed, if neither peer has reached that input within the 2 s. A peer that copies a checkpoint trusts its engine state in the same way.

Writers that shared a saturated connection retried on their acknowledgements, so those without one starved: of 12 producers, five saved nothing while three saved 12 batches each (`SharedConnectionTest`). They now wait in one queue for each connection.

## Second reading of the quorum check for rolls

A writer now commits during a roll, so it enters a segment with an offset that no acknowledgement of that segment
covers. For this one offset, `QuorumMonitor` accepts acknowledgements from any segment of the same epoch. A model that
had not written the change judged it as strict as promise 1 demands:

- The two acknowledgements must still come from replicas of the new segment, with the listed incarnations. Those are the replicas that a recovery asks.
- One epoch has one writer, so an offset names the same entry in each of its segments.
- Every later offset needs two acknowledgements of the new segment, as before.

The monitor sees a commit only in the writer's next append. If the writer dies before its first append to the new
segment, its commits during the roll are checked against the old segment's replicas alone, and otherwise only by the
sinks. As before, it trusts that an acknowledgement follows an fsync, which the power losses test.

## Mutations

With end-to-end checks alone, 14 of the first 18 patches failed within 400 seeds. The other four were then detected as follows:

| Patch | Needed |
|---|---|
| `count-old-segment`, `ignore-incarnation` | The check on the wire that each commit has two acknowledgements from the listed incarnations. No seed lost an event through either. A restarted replica also waits for its registration, which tells it of every earlier fence |
| `truncate-behind-mixed-checkpoints` | The check of truncation against the reported checkpoints |
| `roll-stale-writer` | A patch that also ends the successor's segment. The first one only started a recovery |

A first `report-refusal-early` survived 600 seeds, because requests complete in order and so still waited for their mark. It also seemed detected once, by a seed that failed without it; `bin/check-mutations` now repeats each seed unpatched.

Those 21 patches were all detected on commit `ba4f5fb`. The slowest were `skip-recovery-copy` (seed 1,614) and `starve-output-logs` (1,253).

One run of `await-one-source` never ended, which showed a fault of the unpatched code. A row buffer that throws has already counted the batch that it refuses. Until its stopped engine was closed, any other shard of the node spilled that buffer in an endless loop, one empty file at a time. Spilling now stops when it releases nothing.

## The mutations before release 0.4.0

All 26 patches were detected, two of them after an update to the moved code. `skip-recovery-copy` had passed over 1,000 seeds when its run was stopped, because a sink shows a single copy only if a further
fault destroys it. `QuorumMonitor` now requires that two nodes have confirmed each recorded end of a segment, and seed 1 detects the patch. The first version of that check
failed 9 of 240 seeds without a patch. In the one that was traced, the tail reports had reached the leader inside a `ForwardMessage`, which the monitor did not decode. Another seed then showed that a restricted writer's log may end
at an entry that the second replica holds but has not yet compared, so durable tails and served entries count too.

The slowest others were `roll-off-kept-replica` (seed 865), `acknowledge-before-sync` (365), `starve-output-logs` (363), `roll-stale-writer` (310), `commit-without-kept-replica` (240) and `acknowledge-during-roll` (172).
The remaining 19 failed within 27 seeds, so JIT compilation is most of their cost. The script therefore runs one simulation for each four cores, and repeats a failing seed without C2,
which took 11 instead of 23 CPU-seconds in one run on a loaded machine.
