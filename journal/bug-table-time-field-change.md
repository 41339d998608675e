# A table ignored records after its time field changed

Found by an independent, model-run test. Case: `table-ignores-records-after-time-field-change`.

**Symptom.** A replacement removed `event_time` from a keyed sink that also had `day`. A card's update of 15:00 then lost against its stored one of 09:00.

**Cause.** The stored time was still 09:00, and was compared with the new record's day, which is midnight.

**Fix.** `TableTimes` converts the time of an earlier version's record before each comparison. It reads the record's field of the active name, or else its own sealed time, and maps that through the stored `SinkOrder` of both versions. Replicas of 0.4.0 do not convert, so it starts with the rules V5, to which an upgrade switches a table that has had another time.

| Option | Result |
|---|---|
| Build the table anew | Loses the rows whose records the sink has deleted |
| Any record of the new version wins | A late record of yesterday would replace today's |
| Round by the coarsest window of a union's branches | A tester's review found that it rounds the exact times of the other branch; the finest is used |
| Convert by the seals' `closing` | It includes the waits of interval joins, which are no part of the value |

**Cost.** Such a row is decoded when its key gets a record. A version of 0.4.0 stores no mapping, so its time counts as unshifted if the new field has another name.

**Test.** `TableChangeTest.rowsOfAnotherTimeFieldAreComparedByTheActiveOne`.
