# Stale replicas reported the end of a log that had left them

Found by the simulator: `simulate --lookups --event-time --seeds 7038` failed `CORRECT_LOOKUP`.

**Symptom.** A written log rolled at offset 30 and committed up to 35. A table's replicas, and two replicas of the old segment, had delayed metadata.
Those reported the end 30 for seconds, and the table answered without the later records. `hasCaughtUp`, and so an HTTP read of a sink, had the same gap.

**Cause.** A roll does not fence the old replicas, so no quorum of a segment proves that it is the last one. A query also counted the reports of nodes that had left the last segment.

**Fix.** `LogEndReports` counts only the replicas of the reader's last segment, and takes no end below that segment's recorded offsets. From feature level 5, answers to the same query must also confirm the segment:

- The writer is in the segment and has requested no roll, and two voters know no later epoch. Only the writer starts a roll. A recovery fences all voters but one, unless the writer has asked to leave.
- Or the leader names the segment after an empty commit, and finds the output in the active version. It is asked (`LogLocationService`) only if the first proof is missing after 60 ms.

| Rejected, by reasoning | Why |
|---|---|
| Only the leader | Lookups would stop without the controllers, and each query would cost a commit |
| Only the writer | A closed log has none, and lookups would stop for each takeover. A paused writer also does not know that it has been replaced |
| A recent heartbeat of the writer | It may have been delayed |
| Two replicas of the writing shard | Standbys learn of a roll only from the metadata |
| A roll that fences two old replicas | A live writer could no longer leave two dead replicas |
| No confirmation while the other ingest nodes are too few for a quorum | The stale metadata may also lack added nodes |

**Why one of the two is needed.** Two replicas that hear neither the writer nor the controllers cannot tell whether those are dead, or have continued the log on other nodes.
`ConsumerBoundsTest.catchesUpWithoutControllersAndOneReplica` demanded an end in just that state, because the replica that it stopped was also the writer. It now stops each of the other two.
A second test keeps its fault, and checks that the records arrive, and that the consumer catches up only once the controllers answer.

**Cost.** A query also goes to the workers of the writing shard. While a log has no reachable writer, or one of its two voters is down, each query takes 60 ms and a commit longer.
If the controllers are down then, or during their election, lookups get `UNAVAILABLE` and `hasCaughtUp` stays false. The same holds if they fail during a roll.
Below feature level 5, the segment is not confirmed, so the bug remains until an upgrade has finished.

**Other users, by reading.** Only `TableFreshness`, `SinkEndQuery` and `VoteRecovery` use the query. The last asks for the end of the cuts, which only the leader confirms; a start needs the controllers anyway.
Barriers, reshardings and checkpoint uploads take their ends from the shard's own output positions.

**Test.** `StaleSegmentTest.doesNotCatchUpAtTheEndOfAnEarlierSegment`. Its other tests cover each confirmation alone.

## Computed logs

Found by reading during that fix, and reproduced by a directed simulation.

**Symptom.** Two replicas of a shard and a reader were cut off together. The controllers moved a replica, and the third committed a record with the spare. The two former replicas still reported the earlier end.

**Fix.** Two reports count only once the leader has confirmed the placement. Three need no confirmation, so lookups continue without the controllers while all replicas answer.

**Cost.** While a replica of a sink's shard is down or recovering, each query takes 60 ms and a commit longer, and fails without the controllers or during their election.

**Test.** `StalePlacementTest.doesNotCatchUpAtTheEndOfFormerReplicas`; its three seeds failed.

## Two missed moves

**Symptom.** The reader and all three replicas missed two successive moves. The two spares committed without them, and the three still reported the earlier end.
A plain partition of all three does not show it, because nothing moves then; one must stay live while it receives no metadata.

**Fix.** A move stores the `previousNodes`, and no further replica moves until one of them has reported a metadata version that includes it. Each reply names the version of the placement that its sender knows,
and three replies suffice only if none is later than the reader's. So after one move, each quorum has a former replica that knows of it, and before a second move, one of the three knows the first.

| Rejected | Why |
|---|---|
| Asking the leader in each query | Lookups would always need the controllers |
| Keeping the acknowledgement in the leader's memory | A later leader could not replace two replicas that have died long after the move |

**Wrong guess: the third replica only needs to miss the second move.** That test passed without the fix, because the replica committed the record with the first spare. It must also lag.

**Cost.** A second commit for each move, which delays the shard's next move by up to 2 s, and a version in each heartbeat. If all three previous nodes fail before one has reported, the shard's other replicas are replaced only after one of them has been started, also on an empty disk.
Feature level 4 stores neither fact.

**Tests.** `doesNotCatchUpAtTheEndOfThreeFormerReplicas` and `movesNoSecondReplicaUntilAFormerOneKnowsOfTheFirstMove`; all four cases failed.
