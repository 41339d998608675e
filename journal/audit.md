# The independent audit

The product's own checkers share its types and its authors' reading of the rules. The audit was written by a model
that had written none of the product, from the manual and the public client API.

## How the checker knows what was saved

| Option | Verdict |
|---|---|
| Take the saved events from a sink that copies the source | Not built: an event with an unknown outcome would be judged by the system under test |
| Retry every event until it has an outcome | Not built alone: it never shows that a fenced session's tail stays out |
| Replay each producer's sessions; a successor's last saved sequence number decides the previous session's tail | Chosen. Half of the successors give the unsaved numbers to new events, so a resurrected batch is an unexpected row |

The HTTP gateway hides sessions, fencing and log offsets, so most clients use the Java API through a small adapter
process that can be killed and paused. Python limits the load: asked for 20,000 events/s, it saved 370,673 in 25 s.

## What found what

| Method | Result |
|---|---|
| Fault runs on real processes | No violation in the first ten runs, also with three nodes that have all roles. All 13 planted faults were detected |
| Reading each caveat of the manual as a possible loss | Two acknowledged but unsaved events: one under a sequence number that an earlier session had skipped, and a corrected one under a forgotten refusal. The fault runs leave no gaps and correct no events, so they could not find these |
| Running the existing fuzz test after that fix | A probe with a negative output index stopped a worker |
| `sealflow run` on edge cases | A seal with a derived key field passed the analysis and failed in the planner. `window` clamps at the least timestamp, where the case expected an overflow |

The wrong guess was that concurrent node faults would find the first bug.

Gaps and refusals are remembered only up to a bound, so older retries now get `OUTCOME_UNKNOWN`. That would have
sent saved Kafka records to the dead-letter topic, because transactions leave many gaps. A Kafka offset never stands
for another event, which the importer declares with `withImmutableInput()`.

`window` now reports the overflow, and the case expects that again. Treating every window as fallible would add an
error stage and eager evaluation to each source with a derived window. Such a source instead gets an implicit `min`,
which ingest checks from the batch header, so the plans of the examples are unchanged. It refuses only timestamps 292 million years ago.

## The second audit

It followed the work on speed, which reuses arrays and rewrote the journal, the batch encoding and the state tables.
The model that made it had written none of that.

| Method | Result |
|---|---|
| Reading the reuse of former producers' logs | Two faults with credentials for one name. A replica trusted the connection that had last written the log, so the former name could put its own event at the offset of the new name's first one, which was then acknowledged and lost. And a replica whose metadata lagged refused the new name. A replica now checks the name for each segment, once its metadata is as new as the session (`LogReuseTest`) |
| `PlannedExecutionTest` on a build that overwrites every array when it is recycled, and whose chunks, pages, lanes and slices hold 2 to 64 elements | 14,000 random pipelines agreed with the oracle. The usual limits are too large for those inputs to reach a second page or chunk |
| Reading the journal, the encodings, speculation, lanes and feeds | No fault |
| `check_interfaces.py`, written from the manual's new promises | No violation |
| Repeating `produce` with a file that has an empty line after each record | 1,975 of 3,000 saved records were listed as rejected with `OUTCOME_UNKNOWN`, which invites sending them again. Repeated files now count as immutable input. Such input also logs its gaps now; otherwise a later session's event under a skipped number would be acknowledged and dropped |
| Reading the pacing of a replica's catch-up | `sealflow_ingest_repairing_logs` counted fetches in flight, so it was 0 in each pause, and an operator who waited for it could erase a second copy. It now counts logs with gaps |

The wrong guess was that a retained array would be the first fault. One path came close: a constant column is shared
instead of copied, and a `RowBuffer` recycles its constant columns. It is safe only because `SliceSorter` copies them.

| Commit | Seeds | Result |
|---|---|---|
| 44124c5, e798a1b, 9d87abd | 9101, 9102, 9103 | Holds. The first preceded all three fixes, so the fault runs found none of them |
| 3788327 | 9201 to 9203; 9204 for the interfaces | Holds |
| 3788327, ten machines | 9301 | No verdict: its node faults had not been started, and it was stopped during the check |
| 3788327, ten machines | 9302 | Holds, with real power loss, a partition and a replaced machine |

## The third audit

It added the promises that only the project's own tests had covered, and again followed the changes as they landed.
The model that made it had written none of the product.

| Method | Result |
|---|---|
| Filling `disk_budget` with events of 2 KB | Two workers ran out of heap, one of them again after its restart, in a pipeline without state. Pending `ARRIVAL` output was bounded in rows but not in bytes, and was checkpointed as one array |
| Looking for other limits that count rows, with events of 900 KB | An output entry of 135 MB was committed, exceeded the frame, and stopped each worker that served it |
| Every operation with every credential | No excess permission. A consumer with a producer's credential retried forever without an error |
| Five custom components in the fault runs; Kafka; formats; failed writes; scrubbing; `accept-loss`; nondeterministic components | No violation |
| A second implementation of the placement rules | No difference. The first two versions of it were wrong, about the terms that an output waits for. The rule that a wait for one time field also bounds the record's others came from the analyzer's source, so that part is not independent |
| Reading sliced checkpoints, rolls that keep acknowledging, steps that name the first covering mark, and postponed folds | No fault |

All three faults are fixed. The wrong guess was that acknowledging during a roll would be the first fault. The two
serious ones were old, and survived 100,000 simulator seeds and two audits because all their events are small: the
fault runs' longest string has 200 characters.

Two of the new checks first failed through their own misreading of the manual, and were corrected. A source that is
a sink is copied to an output log, so its share of up to 512 MiB comes on top of `disk_budget`, and that log is the one
whose loss must be accepted.

| Commit | Seeds | Result |
|---|---|---|
| 6bd4960, d61289d, 664ea42 | 12001, 12004, 12006 | The fault runs hold. The first two preceded the fixes of both serious faults, and found neither |
| 5f51ee4 | 12101 to 12103; 12104 for the directed checks | Holds |
| 5f51ee4, ten machines | 12201 | Holds, with real power loss, a partition, three full disks and a replaced machine |

Two probes on 5f51ee4 are not part of the scripts. Three repetitions of an interrupted `produce --max-lateness` rejected
the same 16,819 late lines, and the totals held exactly the others. Rows that a map had made too large went to `errors`;
those of a `sequence` take their numbers with them, which promise 5 now states.

Large events were not combined with node faults, and the fault runs still have only small ones.

## The fourth audit

It followed the changes to feeds, recovery, controller restarts and the engine, and added overlapping faults, replacements,
upgrades and a high rate. The model that made it had written none of the product. Other work kept the machine's 32 cores
at a load of 20 to 240, so `audit.py run` saved fewer events than it offered, and a switch of the audit's pipeline took 8 to 50 s.

No run found a fault of the product. Each failure was one of the audit:

| Failure | Cause | Change |
|---|---|---|
| "Fenced without a successor", in three runs | The successor's process was killed after its opening had fenced the log and before it returned. The checker counted only openings that had returned | Any later attempt to open counts. A new planted fault shows that a fence without one is still detected |
| Two workers were still repairing after 120 s | The audit kept starting replacements while it waited, and each makes workers restore state | None starts during that wait. The timeout is unchanged |
| The edge case with `-0.0` | The manual now says that no record holds it | The case expects `0.0` |

Replacements on a timer of their own mostly began after a fault. A round now waits for the last line of the command's
report, and then for a random fraction of the previous switch's duration.

Python cannot record 100,000 events/s row by row. In `check_rate.py` an event is a function of its id, which the adapter
and the checker each implement, so a call carries only a range of ids. It has no late or invalid events and no abandoned batches.

| Commit | Seed | Run | Result |
|---|---|---|---|
| cfcc16f0 | 15001, 15011 | Single faults; overlapping faults | Hold with the corrected checker |
| cfcc16f0 | 15012 | Upgrade after a crash, replacements | No verdict: the wait above ended it. No delivered row was wrong |
| cfcc16f0 | 15002, 15021 | Directed checks; `check_rate.py` | Hold. Scrubbing was stopped before its verdict, to free the machine |
| 251b35ca | 15013, 15015 | Overlapping faults and replacements, the first after an upgrade from a stop | Hold |
| 251b35ca | 15014 | Single faults and replacements | No verdict: stopped to free the machine |
| 8abe10c0 | 15016 | Overlapping faults during switches | Holds |
| 838343da | 15017, 15018, 15022, 15023 | See [the results](audit-runs.md) | Hold |

It also compared the changed tests with those that they replace. Three are less strict:

| Test | No longer checked |
|---|---|
| Two cases of `FeedCatchUpTest` | That readers which are slow without using CPU share one evaluation |
| The oracle of `PlannedExecutionTest` | Any order that a component reuses from an interval join, although only the order of one record's matches is undefined |
| `FormatTest` on the stored plan | The values that are read. It requires that the file is accepted, and checks the number of stages |

One gap was found by reading and not reproduced. A stream to a consumer keeps the timeline of its first chunk. If a server that
was restored from an older disk sends that chunk before it learns the new timeline, the consumer also accepts the later ones,
until it next reaches the leader. Such a restore is outside the fault model.

## The fifth audit

It closed the gaps that the manual listed, and followed the span cache, concurrent checkpoints and the engine's changes as they landed.
The model that made it had written none of the product.

| Method | Result |
|---|---|
| Sealing 1,250,000 separate keys, and reopening the producer | **A fault.** In two of three openings the session lacked confirmed seals, 149,808 in one. A late event then ended the session with `PRODUCER_FENCED` instead of being refused. The reply to a filter call had replaced the pages of the closed region that were downloaded so far. Ingest rejected the event, so no output was wrong. Fixed in e6d07230 |
| Reading each caveat as a possible loss | One future-dated event silenced every component that was added later. The topologies of all versions accumulated until replacements timed out. `revocations` had no checksum. The first two are now refused with their cause, and the third is repaired |
| Comparing the new checks with the manual | Three sentences were wrong or missing: custom code "has no time limit"; a cursor beyond the end of a restored log gets `UNAVAILABLE`; a source cannot be removed for 3 s after its last session |
| Conflicting retries, refused and automatic seals, restores, poison records, source changes, revocation | No other violation |
| Sliding aggregates, interval joins, a cycle, changed thresholds and a dropped component in `check_rate.py` | No violation |
| Reading the landed changes for loss, unbounded growth and weakened tests | No fault |

The wrong guess was that concurrent checkpoints or the background evaluation of feeds would fail first, because the simulator has one
thread and the audit's state had only 1,024 keys. `check_rate.py` now keeps state for 500,000 keys, and restarts all workers together, so
that each continues from a checkpoint that overlapped with steps. It found nothing there.

Two new checks first failed on the last two sentences above. One now accepts `UNAVAILABLE`, only while the log is shorter than the cursor and only
if the message names a restore. The other waits 10 s. `check_rate.py` runs for 240 s instead of 100, because one
switch on a busy machine could take a third of the run, which left one round of faults.

### The corrections of the fourth audit

| Correction | Review |
|---|---|
| Any later attempt to open may fence a session | Right: the opening is committed before it returns. An attempt that began before the session had opened still excuses nothing |
| No replacement starts while the audit waits for a recovery | Right: promise 13 applies once the disturbance has ended. It no longer shows whether a third replica completes under continuous replacements, which nothing promises |
| The least of `-0.0` and `0.0` is `0.0` | Right: the manual and the changelog had changed with the product, in bdeee6fd |

### Runs

| Commit | Seed | Run | Result |
|---|---|---|---|
| 1c2056dc | 16002, 16004 | `check_limits.py` | The fault above, both times. The rest holds |
| 1c2056dc | 16001, 16003, 16005 to 16007 | `check_rate.py`, `check_operations.py`, scrubbing | Hold |
| 9518cbd0 | 16008, 16009 | The limits and seals of keys; `check_rate.py` with large state | Hold |
| 1909ed7c, 12 machines | 16101, 16102 | `record_rate.py` and `audit.py record --replace` at once, as two clusters on the same machines | Hold: 60,000,000 and 529,526 events, 2 and 8 replacements |
| 2d8809fd, a2511249, 69a5e9b4 | 16011 to 16014 | An upgrade with overlapping faults, `check_rate.py`, and most directed checks | Hold. `check_source_changes` had no verdict, because its working directory was deleted |
| 36f4750d | 16201 to 16205 | `check_rate.py`, both upgrades, overlapping faults, limits and operations | Hold. `check_storage.py` was stopped before a verdict when ff324d5b landed |
| ff324d5b | 16301 to 16305; 16401 and 16402 on 12 machines | See [the results](audit-runs.md) | Hold |

On the machines at 1909ed7c, a plan of 30 steps in 264 s cut a zone off while another lost power, cut links in one direction, and lost, duplicated and
reordered packets. It cut the power of all machines three times, once while a zone was already down. It erased a zone's disks, and then isolated
all controllers from each other. No node exited by itself. Two replacements were cancelled by their timeout, and one found no controller.

### What it missed

A former controller leader never joined again after its zone had been cut off for 60 s. Runs for the scaling figures found that, and ff324d5b fixed it.
The audit's cuts had lasted at most 22 s, and its plan ended with a power loss of all machines, which founds a new group and so hides a missing voter.
The last run therefore began with the power loss, cut each zone off for 35 s, and ended with `cluster status`. All controllers returned each time, but through
Ratis's own shutdown of a removed voter. So that run shows that the fix does no harm, and not that it works.
