# Partial results were not passed downstream

**Cases.** `reset-leaves-distant-window-partial`. An independent, model-run test of replacements found it.

**Symptom.** Two steps behind a reset, a daily total was reported as kept and was 200 instead of 400.

**Cause.** The analysis looked only at the nearest stateful components, and only for lost state.

**Fix.** A component is refused if any component upstream loses its state or gets other input. An added aggregate
affects only the readers of its field.

**Cost.** Such a change needs `--accept` for each stateful component downstream.

**Test.** `PartialResultsTest.resetIsRefusedBeyondAnAcceptedReader`,
`ChangeAnalyzerTest.otherRowsAreRefusedForEveryComponentDownstream`.
