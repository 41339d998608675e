# Grouping the pairs of an interval join by their right time

An hourly count by the right time got `NEVER_FINAL`, although the same query passed with exchanged inputs.

| Option | Result |
|---|---|
| Put both times into each term | Not built. A term's time fields are windows of one timestamp, and the default order, timers and `extendTerm` rely on that |
| Seal each stream by the time that covers most readers | Rejected. A `deduplicate` by the right hour would take the left time from a later aggregate, in a file that was valid |
| Take the right time only if the left one is lost, or if a reader would otherwise never be final | Chosen (`IntervalTimeChoice`). Each stateless component chooses again, so two branches can use both times |

The first run of `pairsSealedByTheirRightTimeMatchOracle` and `timeRangesWithKeySealsMatchOracle` failed in 105 of 800 seeds, all by faults of the test's model.
The oracle followed only left times for the default order, and the limit of a wait counted the interval's `to`, where a right record waits for `from`.
The oracle now takes the choice of the time from the analysis, and nothing else.
