# A new component's first window lacked the output of rounded timers

**Case.** `rounded-timer-partial-window`, found by an independent, model-run check of recorded histories.

**Symptom.** A source was sealed before 02:00, which fired ten timers of 01:30 in a component ordered by `hour`. An hourly count that was added behind it emitted 1 instead of 11 for 02:00.

**Cause.** The first complete window followed 01:59:59.999, which bounds the events and the fired timers. But the output of such a timer has its time rounded up, here to 02:00.

**Fix.** A timer fires only before the first open window, so its rounded time is at most the sealed time. The plan marks each window start behind running timers that round up, and the bound of such a start includes the sealed time.

**Cost.** Such a component may ignore one more window if the bound is the end of a window, even if no timer has fired. The plan has the new field `followsRoundedTimers`; without it, a stored plan keeps its first windows.

**Test.** `RoundedTimerWindowsTest`.
