# Reordered fields changed the results of a kept component

**Cases.** `reordered-fields-change-kept-threshold`. An independent, model-run test of replacements found it.

**Symptom.** Two fields of a source changed places. A threshold was reported as kept, and missed a hold among records
with one timestamp.

**Cause.** The canonical order breaks ties by the remaining fields in schema order. The analysis compared only
`order_by`.

**Fix.** Another order of the fields that break ties is refused for a sort and for a `top`. `--accept` keeps the state.

**Rejected.** Keeping the old order in the plan would make the results depend on the history of a file.

**Cost.** Such an edit needs `--accept`.

**Test.** `PartialResultsTest.otherOrderOfTheFieldsThatBreakTiesIsRefused`.
