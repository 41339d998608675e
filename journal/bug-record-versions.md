# Record versions affected later records, or were lost

An independent, model-run test of [record versions](bug-earlier-condition.md) found eight faults. The first five were regressions. Three of those
share a cause: the planner cannot know when the last record of a version has left, so it never removes an earlier definition.

| Symptom | Cause | Fix |
|---|---|---|
| All workers ran out of heap after a `count(distinct)` was removed | Every record went into the aggregates of all definitions | A record goes only into those of its own and later definitions (`DefinitionInputs`). Its error row shows only their fields |
| A removed field still broke ties, in all later windows | The sort used the fields of all definitions | A row gets a constant in the fields that only earlier versions read (`RemovedFieldMask`). A later replacement treats those as not stored |
| A corrected jar was refused, because it failed on parameters of long ago | Loading configured an instance for each earlier definition | A corrected class gets the current parameters instead of those that it rejects. An earlier instance is created only at the first record of its version |
| A record got a fee that had been replaced before it was saved | Rows stored without `$version` got 0 | They get the current version of the plan that stored them (`RecordVersions.inherited`) |
| The result of a timer depended on the size of the seal steps | A timer that fired before a record got that record's version | Its output is flushed separately, with the current version |
| An edit downstream dropped the `when` of waiting records | Only the loss of the latest definition was reported | The loss of any definition is refused |
| A renamed `map` dropped the constant of waiting records | Definitions are kept by name | Refused, also if the name and a constant change together |
| A shorter state expiry applied to waiting records | The earlier time to live was ignored | As with new code, no record may wait at the switch, unless it is accepted |

**Rejected.** Sorting by the removed fields last would reorder the waiting records. Dropping all earlier parameters at a correction would replay
committed output differently. With a time to live for each version, the sweep would have to keep all state for the longest one, for good.

**Cost.** A threshold from which an aggregate or a field was removed does not speculate until it is reset, and the field is still shipped. The speed
was not measured. A waiting record does not see later records in a removed aggregate. The two new refusals also occur when no record of the earlier
version remains; one `--accept` removes that definition. A change of the expiry under load needs `--accept`.

**Test.** `RecordVersionPlannerTest`; `RecordVersionsTest`: `removedAggregateOmitsLaterRecords`, `removedFieldBreaksTiesOnlyBetweenEarlierRecords`,
`correctedClassKeepsOnlyTheEarlierParametersThatItAccepts`, `rowsStoredWithoutAVersionGetThatOfTheirPlan`, `timerResultGetsTheCurrentVersion` and
`otherExpiryRequiresThatNoRecordWaits`.

The refusal of a renamed `map` had gaps, and [was replaced](bug-renamed-map.md).
