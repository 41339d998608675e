# The report omitted the wait for the seal of a reader

Found by an independent, model-run test of placement. Case: `reader-wait-not-reported`.

**Symptom.** An `anti` join whose left source had `seal: []` was reported to wait for an hour. It waited for the end of that source.

**Cause.** The planner added the reader's terms to the wait by a rule of its own, which the analysis did not know.

**Fix.** The analysis decides it, in `ComponentAnalysis.readerTerms`. The planner, the report, `explain` and the status page all read that.

**Rejected.** Dropping the wait. The step that releases a read would then depend on its arrival, and replicas would differ.

**Cost.** A `--baseline` report of such a pipeline must be written again.

**Test.** `AwaitedTermsTest.waitIncludesTheSealOfAReader`.
