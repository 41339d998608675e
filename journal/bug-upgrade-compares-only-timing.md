# The automatic upgrade ignored corrections that change no wait and no order

**Found by** an independent, model-run review of [the upgrade](bug-outdated-rules.md).

**Symptom.** An upgraded deployment was healthy, and still kept the changes of a failed callback in a stored object.

**Cause.** `RuleCorrections.affectsResults` compared only how tasks wait and sort. Operators and expressions also depend on the rules.

**Fix.** A deployment also switches if it has a custom component, a threshold that can fail, or a seal on a shifted or local window. One of
0.1.0 also switches if an expression or a table resolves differently, as a cast of text or a product that can be -0.0 does.

**Rejected.** Only running its code tells whether a custom component stores objects, and the controllers run none.

**Cost.** More deployments pause once after the upgrade, among them some whose callbacks never fail.

**Test.** `RuleCorrectionsTest`, `PoisonRecordTest.customComponentSwitchesToTheCurrentRulesWithItsState`.
