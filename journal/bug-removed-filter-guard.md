# A removed filter ran before its guard

**Case.** `removed-filter-runs-before-its-guard`, found by an independent, model-run test of replacements.

**Symptom.** The filter `amount / quantity > 100` behind `quantity <> 0` was removed. Each waiting record with the quantity 0 then went to `errors`.

**Cause.** [The earlier definition](bug-waiting-record-paths.md) ran at the earliest step that had its operands, and the comparison of paths ignored the order of conditions.

**Fix.** A path records the conditions under which each value that can fail is first computed. A condition that has lost one of those guards counts as a difference, so the search moves it behind them, if necessary to the end of a filter's own `where`. That also covers swapped filters.

**Cost.** The change is refused if no such position exists. A guard that can be null does not guard the later operands of the same `AND`.

**Still open.** The paths do not describe arithmetic overflows, so a moved condition can still report one for a record that its guard drops (`removed-filter-overflows-before-its-guard`). Treating overflows like divisions was rejected without a trial: nearly all arithmetic can overflow, so merging two ordinary filters would be refused whenever the first can be null.

**Test.** `EditedBuiltInsTest.conditionThatCanFailStaysBehindItsGuard`.

**Open.** An independent, model-run test of this fix found that the earlier expression of a moved map runs before its guard, because `PathDifference` compares only the guards of conditions. `moved-map-runs-before-its-guard` is expected to fail. No further fix has been tried.
