# Ended short sessions never expired under a new leader

Found by an independent, model-run check of client histories.

**Symptom.** After faults and leader changes, 34 ended sessions stayed members beside five live producers. No window closed for 310 s, until the test ended.

**Cause.** A new leader counted as established all members that had joined over two session timeouts before the last membership change. Ended sessions
reach that age while an outage pauses the timeouts. They then formed a silent majority, which paused the timeouts for good.

**Fix.** The guess is removed. The producer's record [already stores](bug-silent-majority.md) whether it is established.

**Cost.** An undeclared member stays a short session until one leader has heard it for a whole session timeout.

**Test.** `SilentMajorityTest.endedShortSessionsAreNoMajorityUnderANewLeader`
