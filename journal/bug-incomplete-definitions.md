# The comparison of streams omitted facts

**Cases.** `changed-key-constant-not-refused`, `changed-union-branch-not-refused` and `failing-map-field-drops-rows`. An
independent, model-run test of replacements found it.

**Symptom.** A component was reported as kept, and its open window mixed two bucket widths, two signs or two sets of
rows.

**Cause.** `Definitions` ignored the constants of an aggregate's results even in keys, described a union by the set of
its expressions, and gave a `map` the rows of its input.

**Fix.** Keys are compared with constants through aggregates and through fields with several originals. Each expression
of a union is paired with the rows of its branch. A new operation that can fail is refused like another `where`.

**Rejected.** The first fix compared sets of operations, so a copy under `CASE` hid a new one
(`unguarded-division-is-not-refused`). An operation now counts with its conditions and its rows.
Counting windows and shifts of timestamps as failing would refuse every added window field; they fail only
at the limits of the type, and such a row still goes to `errors`. Removing a failing field and changing the table of a
looked-up key stay accepted, as the manual promises.

**Cost.** Adding arithmetic that can overflow upstream of state now needs `--accept`, which keeps the state.

**Test.** `PartialResultsTest.indirectChangeIsRefused`.

**Guards.** Independent, model-run tests of the fix found three more cases. All constants of a conditional counted as its guard, so a
harmless edit was refused (`guarded-constant-change-refused`). A guard's constant in an upstream field did not count. Nor did the
results of an upstream aggregate or threshold (`failing-compute-field-drops-rows`). `FailingOperations` now describes each operation
by the conditions that precede it and by the operands that restrict it, such as a divisor without its constant factors. Their constants are compared through
upstream fields. `PartialResultsTest.constantIsRefusedOnlyIfItDecidesWhichRowsFail` tests both directions.

**Repeated operations and custom components.** A second operation that differed from an existing one only in constants was not counted
(`second-failing-cast-not-refused`), so each occurrence counts now. A stateless custom component hid the changes of its input
(`changed-field-behind-custom-not-refused`). Its rows and the fields that it reads are now compared for each stateful component downstream
(`PartialResultsTest.fieldThatAStatelessCustomComponentReadsIsCompared`). `RandomChangeTest` had missed all of these, because it skipped every
component behind a changed one. It now compares a kept component with the new pipeline however the stateless components before it change.

**Exponents.** A further independent, model-run test changed `power(x, 2.0)` to `power(x, 1.5)`, which fails for refunds (`changed-exponent-not-refused`).
An exponent now counts by its sign and by whether it is an integer (`PartialResultsTest.exponentThatFailsForOtherBasesIsRefused`).
