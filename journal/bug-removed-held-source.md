# A replacement that removed a held source discarded its acknowledged events

An independent model-run test found this.

**Cause.** The barrier of a held source precedes its held events, so that the next version processes them by the corrected rules. A next version without that source never read them, and only open sessions refused the removal.

**Fix.** The controllers also refuse it while a log of the source ends beyond its read limit. No producer can open such a log during the replacement. The error names both remedies: keep the source for one more version, or accept the old rules.

**Rejected.** Moving the barrier behind the events would let the outdated rules compute records from them, which the hold exists to prevent.

**Cost.** A held seal without any event refuses the removal too.

**Test.** `RuleUpgradeTest.sourceCannotBeRemovedWhileItHoldsEvents`.
