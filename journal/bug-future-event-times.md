# A source whose clock was ahead never sealed

**Case.** `kafka-import-never-seals-with-clock-skew`, found by an independent, model-run test of the connectors.

**Symptom.** With timestamps 1 s ahead of the importer's clock, every record was saved and no window closed.

**Cause.** Automatic seals discarded each time that was in the future when its event was saved. An import that keeps up saw no other.

**Fix.** `EventTimeTracker` keeps future times, the highest of each 100 ms and at most the earliest 4,096, until the clock has passed them. A time then counts unless its seal would make the latest saved event late.

**Rejected.** Clamping to the clock lets one wrong timestamp close the windows of a backlog. Counting every time that the clock has passed does the same, only later.

**Cost.** None in formats.

**Test.** `EventTimeSealTest`.

## Pending times at the end of `produce`

The pending times were lost at the exit (`future-times-lost-at-exit`), and files ignored all times after the command's start. `FutureTimeSealer` now applies the same rule to both at the end of the input: it waits for the clock, and seals.
Sealing at once would pass the clock. The cost is that wait. It is limited to 5 minutes, because one timestamp in 2099 would block the command forever; such a time advances no seal, as promise 28 says, and the command names it.
The test is `ProduceCommandTest.sealsBehindALastTimeThatIsSlightlyAheadOfTheClock`.

## Refuted: a last future timestamp later seals a backlog

It does, as `EventTimeSealTest.futureTimesCountOneByOneAsTheClockPassesThem` shows, but only once the clock has passed it. The same record would have that effect at once if it were sent then, and that is the definition of an event-time seal.
Old events, one future event and silence are also exactly the input of `future-times-lost-at-exit`, which requires the seal.
