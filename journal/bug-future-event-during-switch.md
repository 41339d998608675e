# A future-dated event during a switch silenced a new component

**Case.** `future-event-during-switch-silences-component`, found by an independent, model-run test of the operator's tools.

**Symptom.** `deploy --replace` printed 11:00 as the first window. An event of 2062 was saved before the barrier, and the component then dropped everything until that year.

**Cause.** Only the command checked for such events, and the controllers read the event times again at the activation.

**Fix.** The request names every source that was future-dated or sealed ahead at the check. If another one has become future-dated or has ended by the activation, and a component starts with complete windows, the switch is cancelled.

**Failed attempt.** The first fix sent both kinds of sources in one list. One key that was sealed to its end then exempted a source's future events too, as a further independent, model-run test showed (`future-event-after-key-seal-silences-component`).

**Cost.** The controllers do not know which sources that component reads, so an unrelated source can cancel one switch. Repeating the command then succeeds.

**Tests.** `FirstWindowTest.futureEventAfterTheCheckCancelsTheSwitch`, `.futureEventBesideAnEndedKeyCancelsTheSwitch`, `.sourceThatEndsAfterTheCheckCancelsTheSwitch`.
