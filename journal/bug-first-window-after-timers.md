# A new component's first window ignored the timers of an ended source

**Case.** `ended-source-timers-partial-window`, found by an independent, model-run test of the core.

**Symptom.** A source ended at 10:15, which fired its timers of 12:05 to 12:15. An hourly count that was added afterwards, behind a union with a live source, emitted 1 instead of 4 for 12:00.

**Cause.** The first complete window follows the last event and the closed time, which also bounds the timers. An ended source has no finite closed time, so only its events counted.

**Fix.** The status lists the sources with a seal beyond that bound. A component that starts with complete windows behind the timers of such a source is refused without `--accept`.

**Rejected.** Reporting the greatest fired timer at the barrier: the dry run could not show the first window, and one timer in the far future would silence the component.

**Cost.** That change needs `--accept`, even if the timers affect no later window.

**Test.** `FirstWindowTest.windowsBehindTheTimersOfAnEndedSourceNeedAcceptance`.
