# A removed filter ran before its guard

**Case.** `removed-filter-runs-before-its-guard`, found by an independent, model-run test of replacements.

**Symptom.** The filter `amount / quantity > 100` behind `quantity <> 0` was removed. Each waiting record with the quantity 0 then went to `errors`.

**Cause.** [The earlier definition](bug-waiting-record-paths.md) ran at the earliest step that had its operands, and the comparison of paths ignored the order of conditions.

**Fix.** A path records the conditions under which each value that can fail is first computed. A condition that has lost one of those guards counts as a difference, so the search moves it behind them, if necessary to the end of a filter's own `where`. That also covers swapped filters.

**Cost.** The change is refused if no such position exists. A guard that can be null does not guard the later operands of the same `AND`.

This fix left out [maps and overflows](bug-unguarded-values.md).
