# The table of an added sink claimed the time before it

Found by an independent, model-run test. Case: `added-table-claims-earlier-time`.

**Symptom.** A replacement made a running threshold a keyed sink. The table answered "no hold before 12:00" for a merchant that had been held at 10:15.

**Cause.** The build was refused only for deleted records and other key fields. A table takes its `complete_before` from the sources' seals, whenever its sink began.

**Fix.** `SinkHistory` refuses the build without `--accept` if any earlier version lacked the sink while one of its sources may have had events. That includes a sink that was added first and keyed later, and a new component, because a caller cannot tell their gap from an absent record either.

**Rejected.** A lower bound in each answer would be a new feature, and existing callers would ignore it.

**Cost.** Adding a keyed sink to a pipeline with events needs `--accept`.

**Test.** `TableChangeTest.tableOfASinkThatMissedEventsIsRefused`.
