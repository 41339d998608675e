# Three caveats that were faults

A model-run review found three places where the manual of release `25aab069` excused a loss or a wrong result.

## A new reader could not tell that a sink had deleted records

| Option | Result |
|---|---|
| Fail with `CURSOR_EXPIRED` | Rejected for readers. Every read without a cursor of a sink with a `retention` would fail, which was [a bug before](bug-expired-without-cursor.md). Chosen for the first start of a Kafka export, whose readers could never learn of the gap |
| Report the number of deleted records | Not built. A log is truncated at the least offset of its subscriptions and of downstream checkpoints, where nobody knows the count |
| Report that records are gone, and a time since which none is | Chosen. `Truncation` already told rows from markers, and now stores that time |

The time is that of the deletion, less the sink's `retention`. The report can be a false alarm: if a deleted prefix ends before later records, and at no
sampled offset, the controllers do not know whether it had rows.

An independent, model-run test found a gap: an export to a recreated topic continued the old subscription's commit, and so did not count as a new reader.
It now discards that commit, after the same check.

## A cancelled command deleted records

A new `retention` applied at the start of its replacement, so that it could [free a full journal](bug-retention-at-full-journal.md). No shard reads
the retention, so `SetRetentions` now changes the deployment in one transaction, and no barrier follows. With any other change, it applies only at the activation.

The fingerprint of the bundle names the checkpoints of running shards, so the stored file keeps its old `retention`. `deploy` therefore compares files apart
from retentions, and compares those with the ones in effect.

## Outdated rules went on delivering

| Option | Result |
|---|---|
| Admit no producers | Rejected, except for keys of -0.0. It stops ingest, and with it the sinks that are right |
| Stop the affected shards | Not built. A barrier covers all saved input, so the old rules would compute the same records at the replacement. It needs a barrier for each stage |
| Withhold the affected sinks | Built, and removed. The old rules still computed, and their records were delivered after the replacement: a `latest` join gave 300 instead of 400 |
| A second barrier for the affected stages | Not built. A new plan can fuse components from both sides of it into one stage |
| Hold the affected sources | Chosen. Offsets of different sources are independent, so one barrier suffices. Ingest nodes serve no entry of a writer that was admitted after the hold, steps omit those sources, and the barrier ends before the held entries |

The hold names epochs and not offsets, so it needs no recovery of the logs, and a node that stores a held entry also knows the hold. Producers wait only until it is stored.
The cost is that a sink with right results also waits if it reads a held source.

The first hold assumed that every writer opens after it, and that the next version has the present rules. Both gave 300 instead of 400 again:

| Case | Options |
|---|---|
| The controllers change from `manual` while producers run | Chosen: fence those writers once, so that they continue in a held epoch. Offsets in the hold would reach the replicas too late, after they had served later entries |
| A replacement of the earlier release is activated after the upgrade | Chosen: admit no producer until it has ended and the new version's holds are stored, which takes seconds and follows a full stop anyway. Cancelling it would discard an operator's change. Carrying holds over would need them for sources that have no id yet |

Tests: `QuietCursorTest`, `UnreadSinkTest`, `RuleUpgradeTest`, `KafkaExportTest`.
