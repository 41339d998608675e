# Controllers ran out of memory at every start

Case: `controller-restart-out-of-memory`, from an independent, model-run test of the logs. After nine updates of a 20 MB
table, a stopped cluster with 512 MiB heaps could not be started.

**Cause.** Snapshots were taken by entry count alone, so the Raft log kept every uploaded bundle. A start loaded the whole log, and the
founder encoded all its commands again into one array.

**Fix.** `LogReplay` applies each entry as it is read, and the founder writes only the resulting state. Existing long logs therefore open.
A snapshot is also taken after 32 MiB of commands, or the size of the state if that is more. That alone would not have helped a cluster that is already down.

**Wrong guess.** Ratis's `LogSegmentPath` looked comparable and is not. Only the test with more than one log file showed it.

**Cost.** Every start decodes the stored metadata once more, also if the controller then joins a leader. No format changes.

**Test.** `RatisRecoveryTest.theFoundingSnapshotHoldsTheStateInsteadOfAllCommands`.
