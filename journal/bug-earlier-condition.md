# New definitions were applied to records from before the switch

**Cases.** `new-threshold-applies-to-earlier-records`, `new-condition-applies-behind-deduplicate` and
`new-select-applies-to-waiting-records`. Independent, model-run tests of replacements found them.

**Symptom.** Two saved payments of 60 had crossed a bound of 100, but waited for their seal. The bound was raised, and
the hold was never placed.

**Cause.** Waiting rows pass the barrier unevaluated, and the new plan knew only its own definitions.

**First fix.** The threshold's shard numbered each arriving row, and a `CASE` on that number chose the `when`. That missed
rows that wait upstream, and every other part of a definition.

**Fix.** Each record has a version (`RecordVersions`). `RecordVersionPlanner` finds the changed components that a waiting record
can reach, and only the streams that lead to them get the column `$version`. Stored rows without it have [the version of their plan](bug-record-versions.md). No operator sees it:

- A task passes on runs of one version, and gives their output that version (`VersionColumn`). Thresholds, running aggregates and custom
  components select a definition for each run. Earlier `parameters` configure a second instance with the same slots.
- A feed takes the version from the stored row from which a row stems, and applies the earlier `map` and `filter`.
- A confluent threshold gets the versions in any order. With the bounds 100 and then 1,000, an old and a new row of 60 would cross in
  one order only. So each definition aggregates its own and all earlier records, starting from a copy of the state, and a group crosses once
  it satisfies a definition of which it has a record (`UnorderedVersions`).

**Rejected.** Judging the rows at the barrier is wrong, because they have no order until their seal. A boundary in event
time misjudges later records with earlier times. A table of the earlier rows could not spill. A field in the schemas would shift the
columns of joins and lookups, and reach sinks.

**Refused instead.** A confluent threshold must emit when new records cross, before it can know whether waiting ones would have crossed
first, so it cannot choose between two `select`s. Commutative custom code is not proven to commute under two sets of parameters. Earlier lookup
tables are [kept up to a limit](bug-refused-edits.md).

**Cost.** Until it is reset or removed, a component on such a path shares no sort. A sink on the path is written twice, with and without the column.
A confluent threshold behind waiting records has one more copy of its aggregates for each change. The speed was not measured.

**Test.** `RecordVersionsTest`; `ChangedLogicTest.waitingRecordsKeepTheConditionOfTheirVersion`; `PartialResultsTest`:
`definitionThatWaitingRecordsCannotKeepIsRefused`, `newTableIsRefusedBehindWaitingRecords`.

New code [cancels the switch instead](bug-new-code-for-waiting-records.md).
