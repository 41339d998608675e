# No alarm for an open window without producers

Case: `no-stall-alarm-without-members`. Found by an independent, model-run test of the operator's tools.

**Symptom.** The only producer was removed after a mark that left its last window open, and the cluster stayed healthy.

**Cause.** The alarm needed an entry behind the last step. That step had covered the mark, and so the open events before it.

**Fix.** The alarm is also raised while the closed region ends before the release period of the latest event does. That is the source's finest window, so a coarser one that alone stays open is not reported.

**Regressions.** An independent, model-run test of this fix suspected three, and simulations confirmed them. The alarm named a source whose seals no stage needs. After an event beyond
`max_seal_lead`, no `seal --before` could end it, and the [alarm for members that do not seal](bug-unsealed-source-status.md) stayed off. Both alarms now ignore such a source, and the event times of such a producer.
If that is the only producer, neither is raised for its events.

**Cost.** None.

**Test.** `StallAlarmTest.openEventBeforeTheLastMarkOfARemovedProducerNeedsAnOperator`, `.sourceWhoseSealsNoStageNeedsIsNotNamed`, `.eventThatNoFiniteSealMayPassNeedsNoOperator`, `.futureEventOfOneProducerDoesNotHideThatNoneSeals`.
