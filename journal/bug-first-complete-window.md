# The first complete window missed some earlier input

**Cases.** `new-join-emits-partial-window`, `readded-source-partial-window` and `upgrade-future-event-partial-window`.
An independent, model-run test of replacements found it.

**Symptom.** An added component emitted a window without its events from before the switch.

**Cause.** The start was taken from the writing inputs only. A source of an earlier version counted as new. Events of
release 0.1.0, whose times were not recorded, counted as not later than the wall clock.

**Fix.** The start follows the sealed sources of all inputs and all versions. A component that starts anew on a source
with unrecorded times is refused unless it is named.

**Rejected.** Scanning the old logs for their times does not work, because they are truncated.

**Cost.** On a source that 0.1.0 has written, each added stateful component needs `--accept`.

**Test.** `PartialResultsTest`: `firstWindowOfAJoinFollowsTheEventsOfItsReadingInput`,
`readerOfAShiftedJoinIgnoresTheWindowsThatTheJoinIgnores`, `sourceOfAnEarlierVersionHasEarlierInput`,
`addedComponentIsRefusedIfEventTimesAreUnknown`.
