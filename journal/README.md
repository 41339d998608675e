# Journal

Each entry records one design decision or one [bug](#bugs): the problem, the options that were tried, their numbers, and what failed. Entries describe
the code of their time; the [manual](../README.md) describes the present.

## Key decisions

| Entry | Decision |
|---|---|
| [Written logs](written-logs.md) | A writer sends to three replicas, as in BookKeeper. A recovery starts when two have not heard from it |
| [Feeds](feeds.md) | A server evaluates the stateless components once for all readers, so readers must not change servers eagerly |
| [Restarting controllers](controller-restarts.md) | A process cannot tell that its disk is old, so it rejoins Raft under a new peer id |
| [Cuts](cuts.md) | A cut holds the offsets of all input logs, so a new sequencer needs only the last one |
| [Unordered outputs](arrival-outputs.md) | One replica writes the output, and the others compare it with their own as a multiset |
| [The stored plan](stored-plan.md) | A deployment stores every planning decision, so a changed rule is no format change |
| [Replacement](replacement.md) | One version runs at a time, and the controllers check the log ends when they activate the next |
| [Resharding](resharding.md) | A stage gets a new generation of shards, with one barrier for each group of parents |
| [State in sorted runs](state-store.md) | Tables are a cache over immutable, hash-sorted files. RocksDB was slower, and would bypass the simulator |
| [One memory pool](memory-pool.md) | The pool only counts bytes, and each owner frees its excess at its own safe points |
| [Poison records](input-frontier.md) | The committed output and its input frontier decide whether a record may be skipped |
| [Session tokens](session-tokens.md) | A stored token, and no timing heuristic, fences a delayed HTTP request |
| [Producer groups](producer-groups.md) | The pipeline declares timeouts and seal periods, because the leader cannot infer them |
| [Lookups](lookups.md) | A table is an ordinary stage that reads the committed entries of a sink |
| [Restore points](archive.md) | The leader observes effects before their causes, so a backup needs no barrier |
| [Rolling upgrades](rolling-upgrades.md) | One committed feature level selects every format |
| [The cluster simulation](cluster-simulation.md) | The production nodes run in virtual time under seeded faults, and mutations test the checks |

## Analysis and planning

- [How a seal term records upstream delays](seal-terms.md)
- [A monotone threshold whose bound fails](failing-bounds.md)
- [Start-up time of `analyze`](analyzer-start-up.md)
- [The stored plan](stored-plan.md)
- [What a replacement may keep](change-analysis.md)
- [Answers that depended on seal timing](seal-timing.md)
- [Shard counts, shuffles and narrow logs](planner-rules.md)
- [Six faults of the analyzer](functional-dependencies.md)
- [Ties are broken by all fields](tie-order.md)

## Types, windows and functions

- [Sliding aggregates, interval joins and local days](sliding-and-interval.md)
- [Grouping the pairs of an interval join by their right time](interval-join-right-time.md)
- [Fixed durations over local windows](local-window-durations.md)
- [Microsecond timestamps](timestamp-precision.md)
- [Decimals](decimals.md)
- [Expiry of built-in state, periodic results and sessions](expiry-of-built-ins.md)
- [Rolling windows](rolling-windows.md)
- [Functions that give the same result everywhere](scalar-functions.md)
- [Variances, sketches and `arg_max`](aggregate-functions.md)
- [Time assigned at ingest](assigned-time.md)
- [Lookups of a stream, and nested fields](stream-lookups.md)
- [Distinct counts in sliding windows](sliding-distinct.md)

## Input and interfaces

- [Values that were misread without a message](input-values.md)
- [Telling a retry from another event under the same number](retry-comparison.md)
- [Backtests over the archive](backtests.md)
- [The HTTP gateway and the status page](gateway.md)
- [Speed of the global order and of file input](interface-speed.md)
- [Bounds in bytes for large records](large-records.md)
- [Safe defaults](safe-defaults.md)
- [One model of health, and credentials that can be withdrawn](health-and-credentials.md)
- [Credentials that are limited to sinks](sink-credentials.md)
- [Lookups](lookups.md)
- [The HTTP server](http-server.md)
- [`produce` recognizes grown and renamed files](known-files.md)
- [Session tokens](session-tokens.md)

## Kafka

- [Dividing a Kafka topic among imports](kafka-shares.md)
- [Avro and Protobuf](kafka-schemas.md)
- [The rates of Kafka's import and export](kafka-rates.md)
- [One outlying event time in a Kafka import](kafka-outlying-times.md)

## Logs and transport

- [Written logs: protocol decisions](written-logs.md)
- [The cost of saving an event](ingest-path.md)
- [Making an append cheap](append-speed.md)
- [Acknowledgement stalls when an ingest node is killed](acknowledgement-stalls.md)
- [Restarts while another node is gone](absent-replicas.md)
- [Messages and their authentication](transport.md)
- [Several event loops in a client](client-loops.md)
- [Group commits for periodic writers](group-commit.md)
- [Fewer packets and shorter waits for an acknowledgement](deferred-replica.md)
- [The fixed costs of an entry and of a batch](append-cost.md)
- [The send window](send-window.md)
- [The vote memory](vote-memory.md)

## Controllers and seals

- [The control plane at 1,000 nodes](control-plane-scale.md)
- [Width: latency and messages with many shards](width.md)
- [CPU use of the controllers](controller-cpu.md)
- [Failover on separate machines](failover.md)
- [Measuring lag](measuring-lag.md)
- [Restarting controllers](controller-restarts.md), and [changing their set](controller-changes.md)
- [Short sessions that overlap](short-sessions.md)
- [A million sealed keys](single-key-seals.md)
- [Placement and truncation during a recovery](placement.md)
- [The format of cuts, and buffering for them](cuts.md)
- [Replacing a running pipeline](replacement.md), and [resharding one stage](resharding.md)
- [Adding ingest nodes under overload](ingest-scale-out.md)
- [Producer groups and leases](producer-groups.md)
- [Prompt stages and minor steps](prompt-steps.md)
- [Thousands of producers that open at once](open-storm.md)
- [Moving logs in a wide cluster](wide-balancing.md)

## Feeds and recovery

- [Feeds: one evaluation for all readers, and what broke it](feeds.md)
- [Running at the speed of the fastest replicas](slow-nodes.md)
- [Overload, and storms at the leader](overload.md)
- [The cost of a feed](feed-speed.md)
- [Catching up after an outage](catching-up.md)
- [Power loss, long rebuilds and full disks](recovery-limits.md)
- [Checkpoints in slices](sliced-checkpoints.md)
- [Copying state instead of replaying](state-transfer.md)
- [Writing the output of ARRIVAL stages once](arrival-outputs.md)
- [Sharing a worker's thread among shards](shard-scheduling.md)
- [Closing a backlog in small steps](bounded-steps.md)
- [Offset ranges and shared scans](shared-scans.md)
- [The span cache](span-cache.md)
- [Recovery of a wide cluster from a power loss](power-loss-recovery.md)
- [Messages between servers](server-messages.md)

## The engine

- [Canonical sort](canonical-sort.md)
- [Combining before the shuffle](combining.md)
- [Lanes](lanes.md)
- [Thresholds without a sort](speculative-thresholds.md)
- [The close of an hour on one core](window-close.md)
- [Fused logic, and what the engine's redesign gained](fused-logic.md)
- [Joins, tops and string keys](joins-and-strings.md)
- [Bounding the strings that a feed computes](sliced-evaluation.md)

## State and memory

- [Operator state and its speed](operator-state.md)
- [Snapshot sections](snapshot-sections.md)
- [Resident memory over a long run](flat-memory.md)
- [State in sorted runs](state-store.md)
- [One memory pool](memory-pool.md)
- [Taking the disk off the event loop](state-background.md)
- [A hundred million cards in small heaps](state-targets.md)
- [Map and list slots, and long join sides](collection-slots.md)
- [Input that waits at a worker](input-buffer.md)
- [The spill paths beside the store](spill-paths.md)
- [Accounting for all writers of a disk](disk-claims.md)
- [What one call of an engine may add to the heap](state-growth.md)
- [Bytes and syncs on the disk](disk-writes.md)
- [Waits for disk space that remain](full-disk-waits.md)
- [Compaction on a short disk](short-disk-compaction.md)

## Custom components

- [Poison records](poison-records.md)
- [Libraries and platform dependence of component jars](component-jars.md)
- [Deciding whether a poison record has been delivered](input-frontier.md)
- [Fusing custom components without sharing their failures](fused-components.md)

## Backups and upgrades

- [Cursors after a restore](cursor-history.md)
- [Rolling upgrades](rolling-upgrades.md)
- [Data that lacks a fact](undecidable-data.md)
- [Restore points without a pause](archive.md)
- [The first step between two real feature levels](feature-level-5.md)

## Measurements

- [Halving the CPU of the 60-component example](cpu.md)
- [Benchmarks of the releases up to 25aab069](release-benchmarks.md)
- [Runs on separate machines up to release b34eadf1](separate-machine-runs.md)
- [First complete version](first-complete-version.md)
- [Where the main job's CPU time goes](main-job-speed.md)
- [Runs on one machine](one-machine-runs.md)
- [Single features before release 0.4.0](feature-measurements.md)
- [What an idle cluster costs](idle-cost.md)
- [Pivara's latency on one-core machines](one-core-latency.md)
- [Start-up cost of a node](node-start-up.md)
- [Generating and verifying the benchmark load](benchmark-generator.md)
- [Where the time goes at full size](where-the-time-goes.md)
- [What each change of speed gains](gains-by-change.md)
- [Overload on small disks, on separate machines](overload-on-small-disks.md)

## Testing and documents

- [Audit runs](audit-runs.md)
- [Running the tests of all modules at once](concurrent-tests.md)
- [Three caveats that were faults](three-caveats.md)
- [The whole-cluster simulation](cluster-simulation.md)
- [The power of the worker's fault tests](worker-fault-tests.md)
- [The independent audit](audit.md)
- [Which checks show each promise](promise-evidence.md)
- [The caveats of release `b34eadf1`](caveats.md)
- [What the code assumes about its libraries and the file system](library-assumptions.md)
- [The size and layout of the manual](manual.md)

## Bugs

The [known issues](../README.md#known-issues) are those that are open. A *case* in an entry names the reproduction with which the bug was reported. Only those of open bugs are kept, in `system-tests/known-bugs`.

### Kafka

- [An Avro alias was ignored](bug-avro-alias.md)
- [A new export schema changed the values of earlier records](bug-export-schema-history.md)
- [An idle Kafka import did not notice a restore](bug-idle-import-misses-restore.md)
- [The restarted import of a deleted topic joined its removed producers again](bug-import-rejoins-after-removal.md)
- [A declared partition expired before its import started](bug-kafka-declared-partition.md)
- [An import skipped a deleted record that lacked its dead letter](bug-kafka-deleted-dead-letter.md)
- [Two imports read a recreated topic whose predecessor was empty](bug-kafka-empty-topic-recreated.md)
- [An export without its cursor repeated records](bug-kafka-export-lost-cursor.md)
- [A restarted export moved shards to other partitions](bug-kafka-export-partitions.md)
- [An export to a recreated topic omitted the earlier records](bug-kafka-export-recreated-topic.md)
- [Exports to two Kafka clusters shared a subscription](bug-kafka-export-subscription.md)
- [An oversized record stopped an export without `DescribeConfigs`](bug-kafka-export-unknown-limit.md)
- [Saved Kafka records became dead letters after a changed path](bug-kafka-forgotten-gaps.md)
- [An import deadlocked on a skewed backlog](bug-kafka-import-deadlock.md)
- [`kafka import` exhausted its heap under backpressure](bug-kafka-import-heap-under-backpressure.md)
- [A restored cluster stayed unhealthy beside an import without seals](bug-kafka-import-never-confirms-resend.md)
- [A restarted import skipped records](bug-kafka-import-start.md)
- [One `produce` command stopped an import for good](bug-kafka-producer-names.md)
- [A restarted import skipped records that Kafka had replaced](bug-kafka-replaced-records-restart.md)
- [A restarted import left the last windows open](bug-kafka-restart-forgets-event-time.md)
- [Imports with different share counts that started at once wrote dead letters twice](bug-kafka-simultaneous-shares.md)
- [Restarted Kafka connectors read stale positions](bug-kafka-stale-positions.md)
- [A steady partition never ended a vote by the clock](bug-kafka-steady-feed-never-ends-vote.md)
- [Two Kafka connectors shared a transactional id](bug-kafka-transactional-id.md)
- [A recreated topic was reported as a timeout](bug-recreated-topic-times-out.md)
- [A refused Kafka import left members without a timeout](bug-refused-import-members.md)
- [One schema stopped an import at every start](bug-registry-schema-stops-import.md)
- [Avro and Protobuf values became null or other values](bug-registry-value-meaning.md)
- [A connector waited for the registry without a deadline, or inside a transaction](bug-registry-wait.md)

### The `produce` and `consume` commands

- [Arguments that meant something other than what was typed](bug-arguments-change-meaning.md)
- [`consume --with-cursors --subscription` deleted unread records](bug-consume-commits-unread-records.md)
- [A continued file did not seal behind its first lines](bug-continuation-omits-seal.md)
- [The advised `--first-sequence` sent skipped files again](bug-continuation-resends-files.md)
- [A quoted line break in a CSV header gave null amounts or an extra record](bug-csv-header-line-break.md)
- [A saved CSV body was refused after a similarly named field was added](bug-csv-retry-header.md)
- [A CSV row with an unquoted comma was saved with a wrong amount](bug-csv-surplus-cell.md)
- [A finished input kept `produce` from sending a rotated log](bug-finished-input-blocks-rotation.md)
- [A command that skipped all its files forgot them](bug-forgotten-skipped-files.md)
- [A batch without its last optional columns stopped an ingest node](bug-missing-optional-columns.md)
- [A column or key close to a `path` was saved as null](bug-near-path-is-null.md)
- [`produce` buffered a million records of any size](bug-produce-buffers-large-records.md)
- [`produce` stored the fingerprint of other contents than it sent](bug-produce-changed-file.md)
- [A refused `produce --first-sequence` erased another input](bug-produce-erased-history.md)
- [`produce` listed saved lines as unknown after a half-written quoted cell](bug-produce-extended-input.md)
- [A repeated `produce` confirmed lines that it had rejected as misspelt](bug-produce-former-misspelling.md)
- [One path that was no regular file made `produce` save all files again](bug-produce-irregular-path.md)
- [`produce` saved a linked file twice](bug-produce-linked-file.md)
- [`produce` took one file for another when it continued an input](bug-produce-misidentified-files.md)
- [A half-written CSV record with a quoted line break was never sent](bug-produce-multiline-fragment.md)
- [`produce` saved the unchanged files of a directory again](bug-produce-overlapping-files.md)
- [`produce` read its own rejections without end](bug-produce-reads-rejections.md)
- [`produce` lost and spliced rejections](bug-produce-rejections.md)
- [Continuing an input of an earlier release shifted its lines](bug-released-continuation.md)
- [A repeated `produce --max-lateness` advanced no seal](bug-repeated-file-seal.md)
- [A resumed CSV file with an invalid header counted as complete](bug-resumed-csv-header.md)

### Credentials and restricted clients

- [A node on an added host served a certificate for other hosts](bug-added-host-certificate.md)
- [Concurrent `credentials` commands failed](bug-concurrent-credentials.md)
- [A revocation by name missed its credential](bug-credential-names.md)
- [Replicas accepted different entries from one producer](bug-differing-entries.md)
- [A client with an expired credential waited without an error](bug-expired-client-credential.md)
- [A producer's false offset stopped all ingest nodes](bug-false-offsets.md)
- [The leader executed a forwarded call of a revoked credential](bug-forwarded-call-revocation.md)
- [Long names and keys stopped controllers and seal steps](bug-oversized-input.md)
- [Revoking `node.pem` left its distributed copies valid](bug-overwritten-node-credential.md)
- [Issuing a credential needed a writable credentials directory](bug-read-only-credentials.md)
- [A restore undid later revocations](bug-restore-undoes-revocations.md)
- [A revocation by name depended on two clocks](bug-revocation-clocks.md)
- [Clients accepted a revoked `node.pem`](bug-revoked-node-credential.md)
- [An upload took effect after its credential was revoked](bug-revoked-upload.md)
- [After a rotation, HTTP clients still trusted the retired authority](bug-rotated-trust-file.md)
- [Two consumer credentials were one principal](bug-shared-default-consumer.md)
- [A node served credentials before it knew the revocations](bug-unknown-revocations.md)

### Poison records and custom components

- [An exception of a custom codec ended the workers](bug-codec-exception.md)
- [A corrected jar could not take over a fold](bug-corrected-jar-fold.md)
- [A corrected jar ran with the old parameters](bug-corrected-jar-parameters.md)
- [The deployment of a corrected jar waited for held events](bug-correction-awaits-held-events.md)
- [Three more ways for one record or jar to end all workers](bug-custom-code-ends-workers.md)
- [After a poison decision, a replica without any state could only copy a peer](bug-decision-blocks-empty-replica.md)
- [Delivered output became unreadable behind a poison record](bug-delivered-output-behind-stop.md)
- [Ordinary Java passed `verify`, and differed between threads or processes](bug-differences-between-processes.md)
- [Diverged replicas blocked every replacement](bug-diverged-shard-blocks-replacement.md)
- [Failing callbacks blocked all workers](bug-failing-callbacks-block-workers.md)
- [A poison record that never succeeded counts as processed](bug-false-processed-record.md)
- [The size limit of the object rollback made a fold's replicas diverge](bug-fold-object-rollback.md)
- [A poison record stopped the components fused into its stage](bug-fused-component-stops.md)
- [A stored HashMap iterates in another order after an undo](bug-hash-map-order-after-undo.md)
- [A codec that looped blocked all workers](bug-looping-codec.md)
- [Jackson ignored `@JsonIgnore` if the jars held only its annotations](bug-mixed-libraries.md)
- [A backtracking match through a predicate or a method reference ended all workers](bug-regex-predicate.md)
- [An outage of an input left a waiting poison record without a remedy](bug-replay-timeout-merges-frontiers.md)
- [A shard with a skip never started after a restore onto other workers](bug-restored-skip-waits-for-peer.md)
- [Restored state was several times larger than the original](bug-restored-strings.md)
- [A delivered record could be skipped after a replica was replaced](bug-skip-after-replica-replacement.md)
- [A skip in an ordered stage took delivered equal records](bug-skip-in-ordered-stage.md)
- [A skip in mode SEAL took a delivered equal record of an earlier step](bug-skip-in-sealed-stage.md)
- [A record could be skipped in only one component of a stage](bug-skip-in-second-component.md)
- [A delivered record could be skipped](bug-skip-of-delivered-record.md)
- [A skip also applied to equal records that the component could process](bug-skip-of-equal-records.md)
- [A skip dropped all equal records of a component whose only path is `OR`](bug-skip-of-or-writer.md)
- [Replicas began a skip at different equal records](bug-skip-point.md)
- [A skip took a delivered equal record of the same step](bug-skip-within-step.md)
- [A delivered record could be skipped while neither voter could report](bug-skip-without-voters.md)
- [A resharding, a switch of rules and a backtest forgot skips](bug-skips-across-changes.md)
- [Slow callbacks blocked their node](bug-slow-callbacks-block-node.md)
- [A stack overflow in a callback made replicas diverge](bug-stack-overflow.md)
- [A callback that could not be aborted needed a second skip](bug-unabortable-second-skip.md)
- [An added service provider, or reordered parameters, changed the results of waiting records](bug-unnoticed-code-changes.md)
- [A restore changed a string that was cut within an emoji](bug-unpaired-surrogate-in-state.md)
- [A corrected jar that did not reproduce delivered output was not replaceable](bug-unreproduced-output.md)
- [The automatic upgrade took a corrected jar away from its shard](bug-upgrade-reverts-corrected-jar.md)
- [`verify` missed clock reads through `Calendar` and method references](bug-verify-clock-reads.md)
- [After a restart, a poison record that had only waited counted as processed](bug-waiting-poison-record.md)

### Backups, upgrades and damaged files

- [A power loss erased the dependency of an ordered output](bug-applied-cuts-power-loss.md)
- [The audit reported wrong outputs after an upgrade from 0.4.0](bug-audit-rounds-microseconds.md)
- [Backtests: the first window, copied objects and future events](bug-backtest-ranges.md)
- [A corrupt spill file spread through a handover](bug-corrupt-final-checkpoint.md)
- [One corrupt spill file stopped a replaced shard for good](bug-corrupt-inherited-spill-file.md)
- [One bad byte in `lock` broke `cluster start` and `stop`](bug-corrupt-lock-file.md)
- [A replica with corrupt output still counted as healthy](bug-corrupt-output-counts-as-held.md)
- [A worker kept a run that it had found corrupt](bug-corrupt-run-kept.md)
- [A checkpoint vouched for a corrupt spill file](bug-corrupt-spill-file-copied.md)
- [A damaged `identity` file stopped its node](bug-damaged-identity.md)
- [A disk from before the retained timelines was accepted unchecked](bug-deleted-timelines.md)
- [Commands refused a deployed file](bug-exemptions-only-for-replace.md)
- [A delayed fetch reply put entries of a lost history into a restored log](bug-fetch-reply-of-lost-history.md)
- [Disks of another cluster or of an abandoned history were used](bug-forked-histories.md)
- [A window closed before a joiner could resend](bug-joiners-after-restore.md)
- [An export could not continue after a restore](bug-kafka-export-after-restore.md)
- [A restored import saved a record that it had found late](bug-kafka-late-record-after-restore.md)
- [`produce` saved files again under another locale](bug-locale-fingerprint.md)
- [Lookups and consumers judged cursors differently](bug-lookup-cursors-after-restore.md)
- [After an upgrade, the retry of a saved event got `INVALID_EVENT`](bug-malformed-retry-of-saved-event.md)
- [The check for omitted rows looked at the plan](bug-omitted-rows.md)
- [An upgraded deployment kept the wrong results of its release](bug-outdated-rules.md)
- [Producers after a restore](bug-producers-after-restore.md)
- [A cursor of 0.1.0 can skip records after a restore](bug-released-cursor-after-restore.md)
- [A valid cursor of 0.1.0 was refused](bug-released-cursor-refused.md)
- [How the archive waited for ever](bug-restore-points-stop.md)
- [A restored copy took over the original's nodes](bug-restored-copy.md)
- [A refused S3 create made later requests fail](bug-s3-refused-create.md)
- [Copies of different times made workers skip new events](bug-skewed-backups.md)
- [After an upgrade from 0.3.0, shards stopped on the seal steps of a Raft snapshot](bug-snapshot-steps.md)
- [Backups were confirmed into an unmounted directory](bug-unmounted-archive.md)
- [Damage to state files that nobody read stayed undetected](bug-unread-state-files.md)
- [One unreadable block ended its node at every start](bug-unreadable-block.md)
- [A rolling upgrade from 0.4.0 changed the default time zone of a deployed jar](bug-upgrade-changes-process-defaults.md)
- [The automatic upgrade ignored corrections that change no wait and no order](bug-upgrade-compares-only-timing.md)
- [An upgrade from 0.3.0 replaced a component's Guava](bug-upgrade-replaces-libraries.md)
- [After an upgrade, the first producer that returned made the others expire](bug-upgraded-silent-majority.md)

### Status and alarms

- [No alarm for an open window without producers](bug-alarm-without-members.md)
- [A deposed leader could hide saved events from `consume`](bug-deposed-leader-status.md)
- [A drained node kept the cluster unhealthy](bug-drained-journal-alarm.md)
- [`explain` reported a time as closed while its sliding windows were open](bug-explain-sliding-window.md)
- [The status blamed producers that were sealing](bug-false-stall-alarms.md)
- [Two losses of redundancy stayed hidden](bug-hidden-missing-copies.md)
- [The stall alarm missed a lagging member](bug-lagging-member-alarm.md)
- [A new leader reported punctual producers as stalled](bug-new-leader-stall-alarms.md)
- [The cluster was healthy while a worker ran no replica](bug-repairing-worker-is-healthy.md)
- [The report had an empty source name, a wrong warning and an incomplete search](bug-report-details.md)
- [One process held two replicas, and the status was healthy](bug-shared-process.md)
- [A disk alarm outlived the full disk](bug-stale-disk-alarm.md)
- [Hot keys were stale, and had wrong shares](bug-stale-hot-keys.md)
- [The status page showed old values as current](bug-stale-status-page.md)
- [`cluster status --wait` did not wait for the first node](bug-status-wait-before-nodes-listen.md)
- [The status was healthy while the only producer never sealed](bug-unsealed-source-status.md)

### Replacements and reshardings

- [An added `avg` used a kept sum](bug-added-average.md)
- [The table of an added sink claimed the time before it](bug-added-table-claims-earlier-time.md)
- [A checkpoint that freed obsolete files replaced the settled one at a barrier](bug-barrier-checkpoint-loses-settlement.md)
- [A barrier right after a restart missed acknowledged events](bug-barrier-misses-log-tail.md)
- [A built table returned superseded records](bug-built-table-superseded-record.md)
- [A threshold placed `none` depended on order after a new `when`](bug-changed-count-threshold.md)
- [A failed callback kept its change of a stored object](bug-changed-object.md)
- [Another time zone in a seal was not refused](bug-changed-seal-zone.md)
- [A corrupt inherited run restarted a restore forever](bug-corrupt-inherited-run-loops.md)
- [Partial results were not passed downstream](bug-distant-partial-results.md)
- [A new `when` was applied to records from before the switch](bug-earlier-condition.md)
- [Going back to the earlier jar stopped the other shards](bug-earlier-jar.md)
- [Values of earlier versions reached a threshold placed `none`](bug-earlier-value-ranges.md)
- [The first complete window missed some earlier input](bug-first-complete-window.md)
- [A new component's first window ignored the timers of an ended source](bug-first-window-after-timers.md)
- [A new component's first window lacked the output of rounded timers](bug-first-window-rounded-timers.md)
- [Many or frequent replacements](bug-frequent-replacements.md)
- [A future-dated event during a switch silenced a new component](bug-future-event-during-switch.md)
- [A replacement dropped the errors of open windows](bug-held-errors-at-replacement.md)
- [An identical replacement switched to another version](bug-identical-replacement.md)
- [The comparison of streams omitted facts](bug-incomplete-definitions.md)
- [More shards multiplied the waiting rows in the heap](bug-inherited-rows-in-heap.md)
- [New replicas waited for lost predecessors although a peer had a checkpoint](bug-inheriting-replica-ignores-peer.md)
- [A `latest` join lost its newest record when it left arrival order](bug-latest-join-after-arrival-order.md)
- [A longer wait repeated output, or was refused](bug-longer-wait.md)
- [A merge of shards made three corrupt replicas out of single ones](bug-merge-inherits-corrupt-runs.md)
- [Waiting records got a mixture of two definitions](bug-mixed-definitions.md)
- [Held output got a replacement's new code](bug-new-code-for-held-output.md)
- [Records that waited for a seal got a replacement's new code](bug-new-code-for-waiting-records.md)
- [An idle shard handed over a checkpoint of release 0.1.0](bug-old-checkpoint-at-barrier.md)
- [An oversized activation paused all outputs for good](bug-oversized-activation.md)
- [Outputs placed `none` stayed paused without a controller leader](bug-pause-without-leader.md)
- [Record versions affected later records, or were lost](bug-record-versions.md)
- [Changes that promise to keep the state were refused](bug-refused-compatible-changes.md)
- [Edits that release b34eadf1 accepted needed `--accept`](bug-refused-edits.md)
- [Removing an unfiltered aggregate crashed `deploy`](bug-relevance-filter-of-versions.md)
- [A removed `avg` placed false holds for waiting records](bug-removed-average.md)
- [A removed filter ran before its guard](bug-removed-filter-guard.md)
- [A replacement that removed a held source discarded its acknowledged events](bug-removed-held-source.md)
- [A threshold that lost its order could not be planned, or was not monotone](bug-removed-order.md)
- [A removed source acknowledged events](bug-removed-source.md)
- [A renamed or split `map` dropped the constants of waiting records](bug-renamed-map.md)
- [Reordered fields changed the results of a kept component](bug-reordered-tie-fields.md)
- [A resharding waited 120 s for a stopped shard](bug-resharding-meets-poison-record.md)
- [The status demanded a sequencer for a replaced order](bug-retired-stage-sequencer.md)
- [A key could change its side of a self-join](bug-self-join-side.md)
- [A simplified filter dropped a waiting record](bug-simplified-filter.md)
- [A sliding aggregate lost its open windows when its aggregates changed](bug-sliding-state-layout.md)
- [A threshold was not monotone for rows stored upstream](bug-stored-ranges.md)
- [A switch stayed in `CHECKPOINTING` after disk space had returned](bug-switch-waits-after-full-disk.md)
- [A table ignored records after its time field changed](bug-table-time-field-change.md)
- [Replacements were refused for good after 7 MiB of topologies](bug-topologies-fill-up.md)
- [An unchanged threshold was refused](bug-unchanged-threshold-refused.md)
- [A moved map or an overflowing filter ran before its guard](bug-unguarded-values.md)
- [A backlog of unordered output stalled, and cancelled a resharding](bug-unordered-backlog-cancels-resharding.md)
- [Rejected lines counted as saved after `b34eadf1` had widened a bound](bug-unrecorded-definitions.md)
- [Changed logic saw work that replicas had postponed differently](bug-unsettled-state.md)
- [The check of waiting records was unsound, and refused ordinary edits](bug-waiting-record-paths.md)

### The gateway and retries

- [Abandoned requests took all permits of a gateway](bug-abandoned-requests.md)
- [A delayed `DELETE` removed a recreated subscription](bug-delayed-delete.md)
- [A gateway ran a fenced request again](bug-fenced-request-runs-again.md)
- [A fenced session answered requests that append nothing](bug-fenced-session-answers.md)
- [Many connections ended a gateway, and stalled uploads blocked other producers](bug-gateway-connections.md)
- [Valid requests exhausted the gateway's heap](bug-gateway-heap.md)
- [Idle reads starved other reads, and wide records ended a gateway](bug-gateway-reads.md)
- [A gateway's restart expired its producers 60 s early](bug-gateway-restart-expiry.md)
- [The gateway let live producers expire](bug-gateway-session-timeout.md)
- [Concurrent lookups of large records ended every gateway](bug-lookup-memory.md)
- [Python could not look up a NaN or infinite key](bug-nan-lookup-key.md)
- [Unchanged retries of old requests, and long replays, got `OUTCOME_UNKNOWN`](bug-old-requests-uncomparable.md)
- [Reads of an unavailable sink blocked a gateway's other reads](bug-reads-of-an-unavailable-sink.md)
- [Regressions of the stricter comparison and of the gateway's limits](bug-regressions-of-retries-and-gateway.md)
- [A reserved producer name got 503 for good](bug-reserved-name-status.md)
- [Names that repeat their only HTTP request held every window open](bug-retried-http-requests.md)
- [An added field turned unchanged retries into conflicts](bug-retry-after-added-field.md)
- [Retries were judged by the source's present definition](bug-retry-after-changed-source.md)
- [Retries of events that 0.4.0 had saved were conflicts](bug-retry-after-upgrade.md)
- [Names that send one HTTP request hold every window open](bug-single-http-requests.md)
- [A gateway parsed a body with an outdated source](bug-stale-gateway-schema.md)
- [A gateway's open session dropped a field that a replacement had added](bug-stale-gateway-session.md)
- [Stalled HTTP clients held permits and locks for good](bug-stalled-http-clients.md)
- [A repeated file gets `OUTCOME_UNKNOWN` after any replacement by `b34eadf1`](bug-unchanged-source-repeat-unknown.md)
- [A retry that was not compared counted as saved](bug-uncompared-retries.md)
- [Events at a full journal took all write permits of a gateway](bug-waiting-events-take-permits.md)
- [Waiting reads kept a producer from opening](bug-waiting-reads-hold-permits.md)

### Consumers and clients

- [Calls of a closed or revoked client did not end](bug-calls-of-ended-client.md)
- [`hasCaughtUp` missed a record that one replica had delivered](bug-caught-up-before-commit.md)
- [`hasCaughtUp` was true too early, or never](bug-caught-up.md)
- [Backpressure exhausted the heap of a client with many producers](bug-client-buffer-memory.md)
- [Clients got too much metadata, and no addresses](bug-client-metadata.md)
- [A consumer on a slow link left each server before its data arrived](bug-consumer-failover-livelock.md)
- [A consumer that outlives a restore](bug-consumers-across-restore.md)
- [A leader's fast clock postdated a sink's deleted records for good](bug-deletion-time-of-fast-leader.md)
- [Stale replicas reported the end of a log that had left them](bug-end-of-former-replicas.md)
- [A reader without a cursor got `CURSOR_EXPIRED`](bug-expired-without-cursor.md)
- [One large record failed its whole batch](bug-large-record-fails-batch.md)
- [The archive lacked the Python package](bug-package-python.md)
- [The Python package sent requests beyond the gateway's limits](bug-python-request-limits.md)
- [A consumer that continued from a Python table's cursor skipped records](bug-python-table-cursor.md)
- [Step markers expire the cursor of a quiet sink](bug-quiet-cursor-expires.md)
- [The report omitted the wait for the seal of a reader](bug-reader-wait.md)
- [A refused cursor created a subscription](bug-refused-cursor-subscription.md)
- [`consume` asked the wrong replicas for the end of its input](bug-saved-input-quorum.md)
- [A slow consumer skipped shards that it had not read yet](bug-slow-consumer-skips-shards.md)
- [A commit did not name the state that it replaced](bug-subscription-commits.md)
- [A table depended on how the seals fell into steps](bug-table-depends-on-steps.md)
- [Table replicas that lagged together confirmed each other](bug-table-replicas-confirm-each-other.md)
- [Seal keys and batch rows of the wrong type were accepted](bug-unchecked-value-types.md)

### Analysis and expressions

- [With `order_by`, an `anti` or `left` join missed later matches](bug-anti-join-by-prefix.md)
- [`--baseline` accepted an order key that had lost its fields](bug-baseline-lost-key.md)
- [`CAST` ignored a decimal's precision](bug-cast-ignores-precision.md)
- [The manual did not say that `CAST` truncates](bug-cast-truncation.md)
- [The default order took a window instead of the event time](bug-default-order.md)
- [Fixed durations over local days escaped `UNEVEN_WINDOW`](bug-durations-over-local-days.md)
- [Rows with one timestamp were released as one slice](bug-equal-timestamps.md)
- [The analysis took exponential time on windows that do not nest](bug-exponential-analysis.md)
- [A failed `select` suppressed the hold of its group](bug-failed-select.md)
- [A `float64` sum overflowed to infinity without an error](bug-float-sum-overflow.md)
- [A function of a large sum stopped all replicas of a shard](bug-function-of-large-sum.md)
- [A latest join of mixed precisions depended on other keys](bug-latest-join-mixed-precisions.md)
- [A latest join matched the greatest value of a day](bug-latest-join-within-window.md)
- [A latest join with reference data matched the greatest value](bug-latest-join-without-order.md)
- [A seal in the middle of a local day refused events of that day](bug-local-window-seal.md)
- [A seal term mixed the windows of two streams](bug-mixed-windows.md)
- [Monotone thresholds got a sequencer](bug-monotone-forms.md)
- [An upgrade from 0.1.0 split the key -0.0](bug-negative-zero-key.md)
- [The default order ignored a window that overlaps the gate's](bug-overlapping-windows.md)
- [`analyze` took quadratic time](bug-quadratic-stage-grouping.md)
- [One event blocked all ingest nodes in `LIKE`](bug-quadratic-string-search.md)
- [Three faults of RE2/J reached users](bug-regexp-library-faults.md)
- [`replace()` can exhaust the heap of every ingest node (partly fixed)](bug-replace-expansion.md)
- [A new time offset made an inner interval join match expired rows](bug-shifted-join-time.md)
- [A record with an extreme time appeared in `errors` once for each sliding window](bug-sliding-overflow-errors.md)
- [An SQL comment was evaluated as two minus signs](bug-sql-comment.md)
- [The planner crashed on a stream without fields](bug-stream-without-fields.md)
- [Records within one millisecond are ordered by value](bug-sub-millisecond-order.md)
- [A record at the greatest time found no state under a `ttl`](bug-ttl-at-greatest-time.md)
- [The report understated the waits of sliding windows and shifted local days](bug-understated-waits.md)

### Memory and disk space

- [Sorting a backfill by window does not bound its memory](bug-backfill-in-unordered-stages.md)
- [After a backlog, no checkpoint fitted beside the journal](bug-backlog-leaves-no-space-for-checkpoint.md)
- [A burst without spill space exhausted the heap](bug-burst-without-spill-space.md)
- [A map that added 20 KB to each record ended all ingest nodes](bug-computed-strings-end-ingest-nodes.md)
- [Concurrent closes of spilled windows end all workers](bug-concurrent-closes.md)
- [Idle connections exhausted the heaps](bug-connection-buffers.md)
- [A burst of a custom component filled the workers' disks](bug-custom-burst-fills-disks.md)
- [A cycle deadlocked when its own log filled the journal](bug-cycle-at-full-journal.md)
- [Deleted files filled the disk, and a step then filled the heap](bug-deleted-files-fill-disk.md)
- [A full journal was compacted without end, and outgrew its disk](bug-endless-journal-compaction.md)
- [State that a ttl had expired stayed on disk](bug-expired-state-stays-on-disk.md)
- [A few large custom objects among many small ones ended all workers](bug-few-large-objects.md)
- [One call exceeds the limit of window state](bug-folded-lanes-overshoot.md)
- [Free journal files kept a full disk full](bug-free-journal-files.md)
- [Full journals with many producers never regained credit](bug-full-journal-many-producers.md)
- [Output placed `none` waits for seals once open windows fill their memory](bug-full-windows-delay-output.md)
- [The errors of an open window could not spill](bug-held-errors.md)
- [Seals of idle producers filled the disks and the heaps](bug-idle-seals-fill-disk-and-heap.md)
- [A complete sweep of a table could end before its last slot](bug-incomplete-sweep.md)
- [An interrupted write stopped a controller](bug-interrupt-counts-as-disk-failure.md)
- [A journal took the disk space of the checkpoint that would truncate it](bug-journal-takes-checkpoint-space.md)
- [A checkpoint copied a large partition four times](bug-large-partition-checkpoint.md)
- [The close of a spilled window with large partitions ended all workers](bug-large-partitions-close.md)
- [Short rows for keys with large stored state ended all workers](bug-large-stored-keys.md)
- [Producers that ran ahead took the space that the others needed to seal](bug-leading-producers-fill-disk.md)
- [An `IN` list of 2,000 integers ended all ingest nodes](bug-literals-end-ingest-nodes.md)
- [A merge of many spill files exhausted the heap](bug-merge-of-many-runs.md)
- [A drain exhausted the heap of the worker that took over](bug-moves-exhaust-worker-heap.md)
- [A standby that took a join's burst in the opposite order exhausted its heap](bug-opposite-join-order.md)
- [The state of one key ended all workers](bug-oversized-key.md)
- [A paused replica never installed its checkpoint](bug-paused-replica-never-commits.md)
- [A recovery filled a disk, and the server could not start again](bug-recovery-copies-into-full-disk.md)
- [Each restart used up one file of the disk budget](bug-restarts-fill-journal.md)
- [An upgrade corrupted the rows of a large interval join](bug-restore-into-spilled-window.md)
- [A replacement on short disks put all workers into a crash loop](bug-restore-on-full-disk.md)
- [A full journal cancelled the replacement that added a retention](bug-retention-at-full-journal.md)
- [The index of stored keys filled a worker's disk](bug-seal-index-fills-disk.md)
- [Small journals were too slow for their input](bug-simulation-timeout-on-small-journals.md)
- [A hot key of a sliding count(distinct) ended all workers at its close](bug-sliding-distinct-hot-key.md)
- [2,000 events of a sliding count(distinct) with a float sum ended all workers](bug-sliding-distinct-windows.md)
- [A backlog of many shards drained slowly on a busy machine](bug-slow-backlog-of-many-shards.md)
- [A shard with 44 partitions waited for more heap](bug-small-window-at-full-journal.md)
- [After sparse events, each step scanned all open state](bug-sparse-times.md)
- [A checkpoint omitted the newest spilled output](bug-spilled-output-tail.md)
- [A shard stayed stopped after a temporarily full disk](bug-stop-after-full-disk.md)
- [Subscriptions and shards could exhaust every heap](bug-subscriptions-exhaust-heaps.md)
- [The timer queue grew with the input](bug-timer-queue-memory.md)
- [Timers that were due in one step loaded all their partitions](bug-timers-of-stored-objects.md)
- [A key with the event time exhausted all workers' heaps](bug-timestamp-key.md)
- [One step or chunk of an ARRIVAL stage had unbounded output](bug-unbounded-arrival-output.md)
- [One call of an engine in a step or a cut kept all its output in the heap](bug-unbounded-computed-output.md)
- [All windows before a step had to fit the heap at once](bug-unbounded-input-before-step.md)
- [Unmatched rows of many shards ended all workers](bug-unmatched-rows-of-many-shards.md)
- [Output that needs no seal stopped at half of the disk](bug-unsealed-output-stops-at-half-disk.md)
- [An upgrade from 0.4.0 filled a disk below 2 GiB](bug-upgrade-fills-short-disk.md)
- [A shard waited for a seal that could not come](bug-window-limit-deadlock.md)
- [Window state was counted by objects, not by bytes](bug-window-state-estimate.md)

### Seals and producer sets

- [A producer that never connected held every window open](bug-absent-producer-never-expires.md)
- [Assigned times lost the order of sending](bug-assigned-times-lose-order.md)
- [An automatic seal beyond `max_seal_lead` ended the session](bug-automatic-seal-ends-session.md)
- [Copies of the sealed keys exhausted heaps](bug-copies-of-sealed-keys.md)
- [An expired producer blocks the key seals of the others](bug-expired-producer-key-seals.md)
- [A producer that had sealed everything still held windows open](bug-finished-producer-expires.md)
- [A source whose clock was ahead never sealed](bug-future-event-times.md)
- [Each key-range seal scanned all panes of a sliding aggregate](bug-key-range-rescan.md)
- [Producers that seal keys in different orders block each other](bug-key-seal-deadlock.md)
- [Lagging key seals end all workers](bug-lagging-key-seals.md)
- [Recoveries of logs with many unclosed seals unseated every leader](bug-large-marks-unseat-leaders.md)
- [The last automatic seal was lost](bug-last-automatic-seal.md)
- [The leader's wrong clock closed a source](bug-leader-clock-closes-source.md)
- [A few outliers still made their successors late](bug-outliers-at-start-and-before-pause.md)
- [A sealed range of leading key values omitted its last value](bug-prefix-range-omits-last-key.md)
- [A refused row advanced the automatic seal](bug-refused-row-advances-seal.md)
- [Ended short sessions never expired under a new leader](bug-short-sessions-new-leader.md)
- [Producers expired while most members were silent](bug-silent-majority.md)
- [A key-range seal released no sliding window or interval join](bug-sliding-key-seal.md)
- [Slow commits starved membership changes](bug-slow-membership-changes.md)
- [Open sessions kept a replaced `max_seal_lead`](bug-stale-seal-lead.md)
- [A session rounds seals by the window of its opening](bug-stale-seal-window.md)
- [Steps starved an operator's seal](bug-starved-operator-seal.md)
- [An election left the member of a rejected request](bug-withdrawal-after-election.md)

### Controllers, logs and workers

- [The audit and a concurrent test could get the same ports](bug-audit-ports.md)
- [Live producers expired behind a saturated link](bug-busy-link-expiry.md)
- [Thousands of opening producers unseated the leader](bug-call-bursts.md)
- [A call timed out although the client reached a follower](bug-call-proxy-selection.md)
- [Two standbys copied one checkpoint from each other forever](bug-checkpoint-copy-loop.md)
- [An output log waited for an absent ingest node although no worker had died](bug-closed-writer.md)
- [Controllers ran out of memory at every start](bug-controller-restart-memory.md)
- [After a restore, consumers never opened at a full journal](bug-cursor-at-full-journal.md)
- [A dead leader's logs rolled late](bug-dead-leader-stays-live.md)
- [Deferred chunks kept a pipeline from counting as drained](bug-deferred-chunks-block-drain.md)
- [A delayed copy of a call took effect again](bug-delayed-calls.md)
- [`waitUntilDrained` waited for input that a shard had deferred](bug-drain-of-open-window.md)
- [A lagging and an empty replica reported too early an end](bug-early-log-end.md)
- [A restarted replica waited for entries that would never be committed](bug-endless-log-recovery.md)
- [One flapping node blocked all moves in its zone](bug-flapping-node.md)
- [Readers stayed on a server that answered just within their timeout](bug-flapping-slow-server.md)
- [A founder that restarted blocked its only partner](bug-founder-restarts.md)
- [A disk that copies of checkpoints had filled was blamed on a sink](bug-full-disk-blames-sink.md)
- [A higher latency with jitter throttled producers](bug-higher-latency-throttles-producers.md)
- [A join dropped the rest of a sliced chunk](bug-join-drops-open-chunk.md)
- [A JVM warning failed the audit](bug-jvm-warning-on-stdout.md)
- [Losing an ingest replica while another lags](bug-lagging-ingest-replica.md)
- [A late append could make a follower forget the third voter](bug-late-raft-append.md)
- [The limit on leading producers blocked what frees the space](bug-lead-rule-blocks-awaited-source.md)
- [A long step counted as a stall](bug-long-step-counts-as-stall.md)
- [The simulation compared a lookup with a cursor of a lost history](bug-lookup-check-uses-lost-cursor.md)
- [A lookup answered null for a timestamp key in its source's unit](bug-lookup-key-unit.md)
- [A relay's subtree never caught up with the metadata](bug-metadata-relay-livelock.md)
- [A record that never succeeded counted as processed](bug-moved-skip-blocks-later-skip.md)
- [A confirmation exceeded the frame limit and ended a node](bug-oversized-confirmation.md)
- [A leader without links to some nodes or clients blocked producers](bug-partitioned-leader.md)
- [A sequencer that could not read its input was never replaced](bug-partitioned-sequencer.md)
- [A repeated key of a Protobuf map made a dead letter](bug-protobuf-repeated-map-key.md)
- [The read-ahead of `run` was not limited by its size in the heap](bug-read-ahead-by-row-count.md)
- [A feed server without a cache evaluated the same spans again and again](bug-read-ahead-livelock-without-cache.md)
- [A reused log hid the events of an HTTP producer](bug-reused-log-hides-appends.md)
- [`drain` selected a departed node of the same name](bug-reused-node-name.md)
- [A roll under a producer's credential kept unreachable replicas](bug-roll-ignores-suspected-nodes.md)
- [A sequencer that was cut off from the controllers was never replaced](bug-sequencer-without-controllers.md)
- [A cycle stopped if its sequencer was cut off from two workers](bug-sequencer-without-cycle-credit.md)
- [A worker read the checkpoint of a shard that it had deleted](bug-served-deleted-checkpoint.md)
- [Moving a shard deleted its last copies](bug-shard-moves.md)
- [A stage with cold state waited for the device every few rows](bug-short-slices-of-cold-state.md)
- [No leader after a restart beside a silent controller](bug-silent-controller.md)
- [A slow simulated link stayed blocked after its fault](bug-simulated-slow-link-outlives-fault.md)
- [Restored cuts named entries that their source had lost](bug-skewed-cuts.md)
- [A delivered record can be skipped after two workers return from snapshots (open)](bug-skip-after-two-snapshots.md)
- [Slow callbacks throttled a worker's other output](bug-slow-callbacks-throttle-other-output.md)
- [Slow or stalled disks left the controllers without a leader](bug-slow-controller-disks.md)
- [A slow writer was not replaced while its standbys followed it](bug-slow-leading-writer.md)
- [A producer on a slow link counted as silent, and timed out while it progressed](bug-slow-producer-link.md)
- [Moves of slow replicas scrambled a wide cluster](bug-slow-replica-move-storm.md)
- [A node behind a slow link never finished its metadata snapshot](bug-snapshot-on-slow-link.md)
- [The status used the cluster file of the leader's start](bug-stale-cluster-file.md)
- [A leader with a stalled disk stopped all seal steps](bug-stalled-leader-disk.md)
- [`cluster stop` signalled an unrelated process](bug-stop-in-other-namespace.md)
- [A component added to a timeline made disks look foreign](bug-timeline-equality.md)
- [Unordered outputs delivered rows that one replica had computed](bug-unconfirmed-arrival-rows.md)
