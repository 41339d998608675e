# Which checks show each promise

The tests and audit checks behind the [promises](../docs/guarantees.md), as of release 0.4.0. The manual listed them beside each promise, where they made up a third of the page.

| Promise | Shown by |
|---|---|
| 1 | Audit: `durability`, `sealed output`. `LogRecoveryTest`, `RandomLogFaultTest` |
| 2 | Audit: `sealed output`, `stable output`. `SealingTest`, `PlannedExecutionTest` |
| 3 | Audit: `no early output`, `late events`. `SealingTest`, `ProducerSetTest`, `FaultyProducerTest` |
| 4 | Audit: `confluent output`, `stable output`. `RandomFaultTest`, `MismatchTest` |
| 5 | Audit: `sequence numbers`. `FailoverTest` |
| 6 | Audit: `no excess coordination`. `ExactCoordinationTest`, `CoordinationTest` |
| 7 | Audit: `check_analysis`. `ConformanceTest`, `PlanCheckerTest`, `DivergenceTest`, `VerifierTest` |
| 8 | Audit: `progress`, `late events`. `ProducerSetTest`, `ProducerGroupTest`, `ExpiredProducerTest`, `RandomSealFaultTest` |
| 9 | Audit: `late events`, `no early output`, `check_scattered_key_seals`. `KeyRangeSealTest`, `SealMapTest` |
| 10 | Audit: `retries`, `check_sequence_conflicts`. `RetryComparisonTest`, `ProducerTest`, `GatewayTest`, `InputNumberingTest` |
| 11 | Audit: `fencing`, `durability`, `check_key_limit`. `LogRecoveryTest` |
| 12 | Audit: `stable output`, `confluent output`, `check_restored_cursors`. `TruncationTest`, `CursorHistoryTest`, `ClusterCommandsTest` |
| 13 | Audit: `progress`. `RecoveryTest`, `ControllerRestartTest`, `ControllerChangeTest`, `PlacementTest` |
| 14 | Audit: `confluent output`. `audit/run_cases.py`, `FaultyComponentTest` |
| 15 | Audit: `check_disk_budget`, `check_spilling`, `check_failed_writes`, `check_large_events`. `SealingTest`, `FileJournalTest`, `ProducerTest`, `UnreadSinkTest`, `SmallHeapTest`, `SmallDiskTest` |
| 16 | Audit: `check_kafka`. `KafkaTest`, `KafkaTopicsTest`, `KafkaExportTest`, `ImportSchedulerTest` |
| 17 | Audit: `check_authentication`, `check_roles`, `check_revocation`. `TransportSecurityTest`, `UntrustedClientTest`, `SinkCredentialTest`, `LogReuseTest`, `GatewayTest` |
| 18 | Audit: `check_formats`. `DeploymentTest`, `FileJournalTest`, `RecoveryTest`, `RatisConsensusTest`, `DataDirectoryTest` |
| 19 | Audit: `check_gateway`, and its HTTP producer. `GatewayTest`, `GatewaySessionTest`, `SessionTokenTest`, `ChangedSealWindowTest` |
| 20 | Audit: `check_produce`. `InputNumberingTest`, `RepeatedInputTest` |
| 21 | Audit: `check_produce`, `check_gateway`. `ProcessedInputTest` |
| 22 | Audit: `check_retention`. `TruncationTest` |
| 23 | Audit: `check_producer_names`. `ProducerNameTest`, `LogReuseTest` |
| 24 | Audit: `check_gateway`. `audit/run_cases.py` |
| 25 | Audit: `check_scrubbing`, `check_accept_loss`. `LogRecoveryTest`, `DataLossTest` |
| 26 | Audit: `confluent output`, `sealed output`, `sequence numbers`. `CustomHostTest`, `CustomComponentPlanTest` |
| 27 | Audit: `check_divergence`. `MismatchTest` |
| 28 | Audit: `check_automatic_seals`. `ProducerTest.futureTimestampAdvancesNoSeal` |
| 29 | Audit: `sealed output`, `stable output` with `--replace`; `check_rate`, `check_source_changes`. `ReplacementSimulationTest`, `ReplacementTest`, `ReplaceCommandTest` |
| 30 | Audit: `check_poison_records`. `PoisonRecordTest`, `PoisonSimulationTest`, `CallbackLimitsTest` |
| 31 | Audit: `check_rate`. `PlannedExecutionTest` |
| 32 | Audit: `check_seal_lead`, `check_key_limit`, `check_unclosed_key_limit`. `SealLimitTest`, `KeySealOrderTest` |
| 33 | Audit: `--upgrade-from`. `RollingUpgradeTest`, `ReleasedDataTest`, `RuleUpgradeTest`, `FormatTest` |
| 34 | `TimestampPrecisionTest`, `TieOrderTest`, `PlannedExecutionTest` |
| 35 | Audit: `check_event_time`. `DecimalTest`, `StatisticsTest`, `EventTimeTest`, `EventTimeSimulationTest`, `AssignedTimeTest` |
| 36 | Audit: `lookups`. `LookupSimulationTest`, `TableFaultTest`, `LookupTest` |
| 37 | `ClusterBacktestTest`, `BacktestTest`, `ParallelPipelineTest` |
| 38 | Audit: `check_operations`. `ArchiveSimulationTest`, `ArchiveTest`, `RestoreTest` |

## Failure scenarios

Each has caused a loss, a wrong result or a stall in another streaming or storage system.

| # | Scenario | Required outcome | Test |
|---|---|---|---|
| 1 | A producer with saved events is paused beyond every timeout | It is fenced first, and the window includes its events | `ProducerTest.sessionTimeoutClosesWindowsOnlyBehindTheRecoveredEvents` |
| 2 | Input stops | Windows still close; `explain` names who is awaited | `ProducerTest.sealsByWallClockWhileIdle`, `SealCommandsTest` |
| 3 | A listed producer never connects | It is removed, and windows close | `ProducerSetTest.aProducerThatNeverConnectsIsRemoved`; the audit's producer `absent` |
| 4 | Producers leave while the rest are idle | Future windows stay open | `ProducerSetTest.expiryNeverClosesTimeBeyondTheWallClock`, `.onlyAnOperatorClosesASourceWithoutMembers` |
| 5 | An event is dated tomorrow | It advances no seal. It is saved for tomorrow's window, not refused | `ProducerTest.futureTimestampAdvancesNoSeal` |
| 6 | A late event follows a restart of everything | It is refused | `ProducerTest.retryGetsItsOriginalOutcomeAfterSealTruncationAndRestartOfEverything` |
| 7 | One seal is withheld under load | Buffered rows spill to disk | `SealingTest.holdsAWindowOfTenTimesTheMemoryBudget` |
| 8 | A sum overflows only in some orders, or is `float64` | One result in every order | `BuiltInTest.sumOverflowIsJudgedOnlyOnTheEmittedValue`, `ConformanceTest` (`floating-point-sum`) |
| 9 | A component declared confluent reads the clock or depends on order | `verify` prints a counterexample | `VerifierTest.quickPassFindsAShortCounterexample` |
| 10 | Refunds arrive long after their charges | No hold arises from the interim total | `ReleaseTest.delayedRefundsCauseNoHoldOnAnInterimTotal` |
| 11 | A consumer crashes between its effect and its commit, and returns much later | Each record takes effect once | `LongOutageTest` (a simulated week), `KafkaTest`, `TruncationTest.aSinkIsKeptUntilAllItsSubscriptionsHavePassed` |
| 12 | A message of an earlier epoch arrives late | It has no effect | `LogRecoveryTest.countsNoAcknowledgementOfAnEarlierSegment`, `.delayedOpenOfADeadProcessDoesNotFenceALaterWriter`, `TruncationTest.aCursorNeverMovesBack` |
| 13 | An acknowledgement is lost; a new session seals, then retries | The event is acknowledged and counted once | `ProducerTest.eventWhoseAcknowledgementWasLostIsSavedOnceAndNeverLate` |
| 14 | A retry follows truncation and restarts | No duplicate | The test of scenario 6 |
| 15 | An old checkpoint completes during a restore | It is ignored | `RecoveryTest.checkpointThatCompletesDuringARestoreIsIgnored` |
| 16 | A worker is down until its input is truncated | It restores from a peer | `RecoveryTest.replicaThatWasStoppedBeyondRetentionRestoresFromAPeer` |
| 17 | Of an event's two copies, one is erased and one is unreachable | Recovery waits for the intact one | `LogRecoveryTest.waitsForTheOnlyIntactCopyWhenTheOtherWasErased` |
| 18 | All nodes lose power | Every saved event survives | `LogRecoveryTest.servesEveryAcknowledgedEntryAfterAPowerLossOfAllNodes` |
| 19 | A committed bit flips; an unacknowledged write is torn | The first is repaired, and only the second is truncated | `LogRecoveryTest.repairsACorruptCommittedEntryFromAPeer`, `FileJournalTest.truncatesATornGroupCommitAtItsFirstDamage` |
| 20 | An fsync fails | The node stops, and catches up after its restart | `LogRecoveryTest.replicaStopsAtAFailedSyncAndCatchesUpAfterItsRestart` |
| 21 | One fence request is lost while the old writer appends | Nothing beyond the recovered end is acknowledged | `LogRecoveryTest.acknowledgesNothingBeyondTheRecoveredEndWhenOneFenceIsLost` |
| 22 | A writer dies before replicas learn of its commit | The batch is recovered | `LogRecoveryTest.recoversAnEntryWhoseCommitNoReplicaLearned` |
| 23 | The sequencer fails with uncommitted cuts | They are not applied, and numbering continues | `LogRecoveryTest.servesNoEntryThatTheWriterHasNotCommitted`, `FailoverTest.standbySequencerContinuesFromATruncatedCutLog` |
| 24 | A disk is replaced while there is no traffic | Three copies return | `LogRecoveryTest.restoresAnErasedDiskWithoutTraffic`, `RecoveryTest.wipedReplicaIsRebuiltWithoutTraffic` |
| 25 | One replica hangs | Acknowledgements and fencing use the other two | `LogRecoveryTest.acknowledgesAndFencesWhileOneReplicaIsPaused` |

## Directed checks of the audit

Each script starts the clusters that it needs on loopback, and takes `--seed`.

| Script in `audit/` | Checks |
|---|---|
| `check_rate.py` | 48 million generated events at 200,000 events/s, with late events, aborted sessions, and two failed nodes of every role, or all workers, at a time. Replacements change shard counts and thresholds, and drop and add a component. It compares totals, holds, sliding aggregates, interval joins and a cycle row by row, and sequence numbers and the state of 500,000 keys by checksums. No row may precede its seals |
| `check_limits.py` | Retries that differ from the saved events; seals beyond `max_seal_lead` and both limits of sealed keys; 300,000 keys that two producers seal in different orders, while nodes restart; automatic seals while ingest is paused |
| `check_operations.py` | Cursors after all disks have returned to a copy of the running nodes; a restore from the archive; callbacks that loop or allocate without bound; replacements that change or remove a source |
| `check_interfaces.py` | The gateway, killed and repeated `produce` commands, `consume`, retention and 2,600 producer names |
| `check_storage.py` | A full `disk_budget` across a restart of all nodes; a window larger than the heap, with a corrupt spill file; events of 1 MB while disks are erased; failed writes; `accept-loss`; scrubbing, which takes 11 minutes. `--suite` selects some |
| `check_formats.py` | Unknown versions of the data directory, the journal and a checkpoint; the data of another node or cluster |
| `check_roles.py` | Missing and foreign certificates on every port; producer and consumer credentials over HTTP and in commands; revocation |
| `check_kafka.py` | Import and export with aborted transactions and dead letters, while connectors are killed or run twice, and the broker and all nodes are killed. It gets the broker through Maven |
| `check_event_time.py` | Decimals, nested fields, `ttl`, `every`, rolling windows, sessions and a stream lookup, statistics and assigned times, across reshardings, a replacement and killed nodes |
| `check_divergence.py` | A nondeterministic component under each placement |
| `check_analysis.py` | The placement and key of 8,000 random custom components, against a second implementation of the rules |
| `run_cases.py` | `sealflow run` on edge cases, against answers derived from this manual. It takes no seed |
