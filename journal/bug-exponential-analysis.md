# The analysis took exponential time on windows that do not nest

Found by an independent, model-run test of placement. Case: `analysis-time-is-exponential`.

**Symptom.** A chain of 60 components that wait in turn for an hour, a local day and a week was not analyzed after 120 s.

**Cause.** Each waiting component keeps its input's terms and adds a delayed copy of each. The copy implies the original, but only one appended UTC rounding was recognized, so the terms doubled.

**Fix.** `TimeMappingOrder` moves the shifts out of both mappings, and matches their roundings in order. Additional roundings down can only lower a value. It applies under rule version 3, so that derived plans stay as they were.

**Rejected.** A limit on the number of terms, which would close windows early.

**Cost.** None.

**Tests.** `AwaitedTermsTest.chainOfWindowsThatDoNotNestKeepsOneTerm`. `TimeMappingOrderTest` compares the rule with the values of random mappings.
