# The status blamed producers that were sealing

Found by an independent, model-run test of the status page.

**Symptom.** The page advised removing producers that seal once a minute. Three producers that seal every 45 s, 2 s apart, made the cluster unhealthy in every cycle.

**Cause.** The page had a rule of its own: 10 s without a mark. The leader's rule took any member behind another one as lagging, and staggered producers are behind for most of each period.

**Fix.** The page flags only those whom the leader's alarm names. The leader starts a member's 30 s when its next mark is due by the period of the foremost member. Until a period is known, a lead below 30 s of event time is no lag.

**Changed test.** `StatusPageTest` expected the flag on two producers that had just joined. It now requires that they have none, and that one gets it after it has fallen behind.

**Cost.** The page flags a producer after 30 s instead of 10. One field on the wire.

**Tests.** `StallAlarmTest.staggeredProducersAreNamedOnlyAfterAMissedMark`, `StatusPageTest`.
