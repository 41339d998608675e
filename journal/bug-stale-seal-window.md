# A session rounds seals by the window of its opening

**Cases.** `session-keeps-unrounded-seals-after-rule-switch` and `readded-source-keeps-old-seal-zone`, found by an independent, model-run test of [the fix for changed zones](bug-changed-seal-zone.md).

**Open.**

**Symptom.** A seal within a local day closes part of that day, so its later events get `WINDOW_SEALED`. The session was opened before an upgrade's switch of rules, or was silent while its source was removed and added with another zone.

**Cause.** By reading, a session keeps its `SealSpec`, and neither replacement updates or fences it.

**Test.** Both cases, in `system-tests/known-bugs`.
