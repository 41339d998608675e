# Edits that release b34eadf1 accepted needed `--accept`

A model-run comparison of the two manuals found this. That release applied these edits to waiting records too, against its own manual. The
[first correction](bug-earlier-condition.md) refused them instead of applying them only to later records.

## Fixed

| Edit | Fix | Test |
|---|---|---|
| A renamed or split `map` with a new constant | It [continues the earlier definitions](bug-renamed-map.md) | `RecordVersionsTest.renamedOrSplitMapKeepsItsConstants` |
| A new lookup table | The plan stores the previous table as an earlier definition (`EarlierTable`) | `EarlierTableTest` |

**Cost.** No earlier definition is ever retired, so the earlier tables of a lookup are limited to 8 MiB. Beyond that the change is still refused, and `--accept` discards
them all. `deploy` does not count them in its check of the heap. The test of the former refusal now uses a larger table.

## Still refused

| Edit | Why |
|---|---|
| New code behind waiting records | No fix exists for a stateful class. A later record may sort before a waiting one of its key, so the old class would read state that only the new one understands. Applying the waiting record first would break `order_by`. A stateless class could be kept; that was not attempted |
| Another state expiry | No fix exists that honours both. With an expiry that falls from 60 to 5 minutes, a later record finds the state expired and writes it anew; a waiting one that sorts after it is owed the discarded state |
| New `parameters` of a confluent or commutative component | No fix exists. `x + c` and `x * c` each commute with themselves, but not with each other, and a parameter may choose between them. Replicas get waiting and later records in different orders, and would diverge |
| A new `select` of a threshold placed `none` | No fix exists. If a later record crosses, the alert is due at once, but a record that still waits upstream may have crossed first and be owed the old `select`. Knowing that needs the seal for which `none` does not wait |
| A second replacement that makes an earlier condition unusable | The refusal is needless once the last record of that version has left. The planner cannot know that, and a check at the barrier was not attempted |

## Suspicions that were refuted

| Suspicion | Result |
|---|---|
| A seal of some keys fires timers during a switch, beyond a new component's first window | Timers follow the least sealed time of all keys, which the barrier records (`RecordVersionsTest.onlyASealOfAllKeysFiresTimers`) |
| A constant upstream decides which rows fail in an aggregate's argument | Only for later records, as the manual says, and they go to `errors` (`constantInTheDivisorOfAnAggregateFailsOnlyLaterRecords`) |
| `ThresholdPrefilter` unites the conditions of all definitions | By reading: it only lets more records reach `when`, so a group that already satisfies a new `when` can cross at an earlier record. No other group crosses. The union did [crash the planner](bug-relevance-filter-of-versions.md) |
| A replacement that only adds a `retention` goes wrong while the journal is full | On real processes it is cancelled at its timeout, because the shard cannot reach the barrier, and the old version stays active. So it cannot free a full journal; the alarm names the remedies that can. [Fixed later](bug-retention-at-full-journal.md) |
