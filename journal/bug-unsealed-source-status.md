# The status was healthy while the only producer never sealed

Found by an independent, model-run test of the status page.

**Symptom.** A producer sent for 108 s without a seal, and no window closed.

**Cause.** The alarm only compared members with each other.

**Fix.** `UnsealedEvents` also compares them with their own events. Once those have reached a later window, a seal is due after a minute for a member that
has never sealed, and after twice its period for one that has stopped. The usual 30 s follow. No source declares how often it seals, so these limits are a choice: an alarm
at the first passed window would have blamed producers that [seal every 45 s](bug-false-stall-alarms.md).

**Regression.** An independent, model-run test of this fix saw a punctual producer blamed (`false-stall-alarm-for-automatic-seals`). It had started just before a seal,
so its first period on the clock was short, as it is after a backfill. A seal is now also not due before twice the event time that the last one added.

**Not changed.** A new leader restarts the wait, as the manual says. A member that `producers add` has added expires if it does not connect within `session_timeout`; promise 8 requires that, and the manual now says so.

**Cost.** A producer whose first seal comes after 90 s is named until then.

**Test.** `StallAlarmTest.onlyProducerIsNamedWhileItSendsWithoutSealing`, `.onlyProducerIsNotNamedWhileItSealsRarely`, `.onlyProducerIsNotNamedWhileItSealsEachWindowLate`.
