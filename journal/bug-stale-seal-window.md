# A session rounds seals by the window of its opening

**Cases.** `session-keeps-unrounded-seals-after-rule-switch` and `readded-source-keeps-old-seal-zone`, found by an independent, model-run test of [the fix for changed zones](bug-changed-seal-zone.md).

[Session tokens](session-tokens.md) have since replaced this fix, and closed what it left open.

**Symptom.** A seal within a local day closes part of that day, so its later events get `WINDOW_SEALED`. The session was opened before an upgrade's switch of rules, or was silent while its source was removed and added with another zone.

**Cause.** A session keeps its `SealSpec`, and neither replacement updates or fences it.

**Fix.** Producers wait for an automatic switch that gives their source a seal window, as those of `float64` keys do. A replacement that re-adds a source with another window than the stored one is refused.

**Cost.** These producers wait up to a minute during an upgrade. While a deployment has earlier rules, each new leader also delays the producers of all timed seals until it has planned the switch, for at least 0.5 s.
A re-added source is also refused if the JDK's rules for its zone have changed.

**Still open.** A session that opens before a manual switch, after a failed attempt or after that minute keeps its unrounded seals. By reading, so does a silent one whose source had no local or shifted window before its removal.
That is not refused, because the sources of earlier releases store no window either. Removing the cause needs an update or a fence of sessions at the activation, which was not attempted.

**Test.** `ChangedSealWindowTest` for the fixes, and `session-keeps-unrounded-seals-after-rule-switch` in `system-tests/known-bugs` for the manual switch.
