# A table depended on how the seals fell into steps

Found by an independent, model-run test, and its variants by `StepIndependenceTest`. Case: `table-keeps-older-window-after-one-seal-closes-two`.

**Symptom.** The largest payment of each merchant and hour was keyed by merchant. If one seal closed two hours, the table kept the row of 10:00, and consumers got 11:00 first.

**Cause.** A step sorted all rows that it released by `order_by` alone. `TableRule` trusted the order of the log whenever one log held the key.

**Fix.** From the rules V5, a sort by partition compares the gate's windows first, unless `order_by` already starts with a time that determines them. `WindowOrderRule` also names the outputs whose order no sort can fix, and their tables select by sealed time or by a sequencer:

- Reads that wait for a finer seal of their own, as in a `left` join with the previous hour or an interval join.
- An output of several phases of a step, such as records and closes.
- Sources that put one time into different windows, a prefix that is coarser than the gate's window, and an unsealed timestamp before the window in the gate.

An upgrade replaces a pipeline only if one of its tables is affected. It leaves one that would get a sequencer, whose order is no more right, and which the cluster may lack.

| Option | Result |
|---|---|
| Select by sealed time whenever the key lacks the window | Rejected. Ties go to the greatest fields, so a running total within an hour would keep its maximum instead of its last value |
| Only sort by windows | 9 of 800 seeds still differed: seven through reads, one through an interval join and one through a coarse prefix |
| That, and exclude reads and prefixes | 3 of 1,500 differed, all with sources that derive one window differently |

**Regression.** An independent, model-run test found that the first option's fault had remained for the excluded outputs (`switch-makes-table-return-greatest-row`). A custom component emitted a provisional balance per record and the final one at the close; after the switch its table returned 100 instead of 30. Now, if one log holds the key, its order breaks ties of the sealed time. `Sink.holdsKey` tells that from what the record's own version stores, so records from several logs still compare by fields and replicas agree. A version of 0.4.0 without that key stores no such fact, so building such a table from its records needs `--accept`. Not switching those pipelines was rejected: every later replacement would have had the fault. `TableChangeTest.logOrderBreaksTiesOfTheSealedTime` covers it.

Breaking every such tie by log order failed 1 of 200 seeds of `StepIndependenceTest`: an `anti` join whose reads wait for the seal of a key outside the gate. `WindowOrderRule.hasOrderedReads` therefore leaves those ties, and those of reads that are not sorted by their sealed time, to the fields. If a sink keeps only a time that is coarser than the component's window, its ties follow the log as in 0.4.0, and can still depend on the steps.

The same test found that any other reason for the switch still gave an excluded table without a sealed time a sequencer, and held the sources on a cluster without one (`switch-needs-absent-sequencer`). `Bundles.findExemptions` now names such a deployed table, which keeps log order, also across replacements. Its last record can depend on the steps as before. `TableChangeTest.deployedTableNeedsNoSequencerAfterTheSwitch` covers it.

**Second regression.** An independent, model-run test (`switch-makes-join-table-return-greatest-row`) found the greatest row again, behind a `left` or `latest` join with `order_by: [id]` whose inputs have one source.
Those reads cannot be reordered: the step that closes the partition for the writers has closed the readers' term too. `WindowOrderRule.releasesWholePartitions` now compares the two.
Where reads can be reordered, a table that 0.4.0 deployed now keeps the log's order for ties, by the same exemption. The greatest row differs from its earlier answers in most windows, and the steps rarely reorder reads.
The tests are `TableChangeTest.joinThatIsSortedByAnIdKeepsItsLastRecord` and `StepIndependenceTest.tablesOfJoinsWithinOneSourceDoNotDependOnSteps`.
`LegacyDeploymentTest` has the expected failures of both exemptions. Ending either one at a `deploy` would bring back its regression.

**Cost.** A further sort key where `order_by` does not start with the time. The table of an excluded output without a sealed time needs a sequencer.

**Test.** `StepIndependenceTest` runs random pipelines with every seal on three shards and with merged seals on one, and compares the tables. `TableChangeTest.upgradeReplacesOnlyAPipelineWhoseTableCanBeWrong` covers the switch.
