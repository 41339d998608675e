# The default order took a window instead of the event time

Found by an independent, model-run test of placement. Case: `default-order-takes-coarser-time`.

**Symptom.** After a join with daily limits, a day's payments were applied by amount, and a fraud hold was missed.

**Cause.** A source that sends `day` itself declares no size for it, so its term calls the field exact. `CanonicalOrderRule` took the least size over all terms, and broke the tie with `event_time` by position.

**Fix.** Under rule version 3, a field is as coarse as any term shows it to be. A field that the gate determines is the last choice.

**Rejected.** Only preferring fields outside the gate. With a week as the gate, `day` is outside it and still wins.

**Cost.** None. A deployed plan keeps its order until it is replaced.

**Test.** `JoinedTimesTest.defaultOrderIsTheEventTimeUnlessThePlanIsDeployed`.
