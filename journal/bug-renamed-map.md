# A renamed or split `map` dropped the constants of waiting records

An independent, model-run test of replacements found it (`renamed-map-with-added-field-drops-constant`, `renamed-lookup-gets-new-table`).

**Symptom.** One replacement renamed a `map`, changed its fee and added a field. A payment that waited for its seal got the new fee, without a refusal.
So did one behind a `map` that was split in two, or behind a renamed `lookup` with a new table.

**Cause.** Earlier definitions were kept by name. A rename was recognized, and refused, only if all expressions kept their shapes; anything unrecognized passed.

**Fix.** Matching and safety are now separate:

- A new `map` that takes over a computed field continues the definitions of the `map` that had it (`MapPredecessors`). Renames and splits therefore need no `--accept`.
- `DelayedValueComparison` verifies the resulting plan. For each record version, it expands each field and filter at each remaining sink or reader into an
  expression over the waiting record, in both plans. Component names do not occur in it. If the two differ only in a constant or a table, the change is refused.

A renamed stateless custom component is now also refused if its code changes.

**Cost.** Behind waiting records, a constant that changes while its expression moves into an existing `map`, or loses its input field, needs `--accept`.

**Test.** `RecordVersionsTest.renamedOrSplitMapKeepsItsConstants`; `RecordVersionPlannerTest`. Its test of the former refusal now asserts the continued definitions.
