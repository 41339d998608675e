# A backlog of unordered output stalled, and cancelled a resharding

**Symptom.** At `e000f66c`, `sealflow simulate --reshard --seeds 22` cancelled a resharding without faults: "shard 0 of stage 'events' did not reach the state DRAINED on two replicas".
The stage stalled four times for 5 to 8 s. No output was wrong. The seed passed again when an unrelated speed change was withdrawn, which only changed the timing.

**Causes.** A log of each replica's frontier, pending rows and unmatched rows showed two.

| Cause | Fix |
|---|---|
| The driver requested all input below any limit that it was given, also on a standby that followed the writer. That was meant for a frontier that a peer waits for. The barrier of a resharding is a limit too, so each standby read to it in its own order, and again after every copy of a checkpoint | Only a peer's frontier is requested. Below an input limit, a standby follows the writer |
| Standbys follow only once the writer has run out of credit, and have by then read a few chunks in their own order. Own output leaves only at the head, so those chunks hold up all later rows until the writer has read them too. That exceeds a small share of the memory. Both standbys then waited for a checkpoint of the writer, whose commit barrier takes 2 s to turn to a comparison | A standby that gets the writer's query for a row may hold 131,072 unmatched rows, while the node's outputs are within their budget. Hashes beyond its share go to disk |

The second cause needs no resharding, and occurs with production's least limit of 12,288 rows. The longest time without output, for bursts of 12 producers:

| Batches of each producer | Before | After | Before, with a resharding | After |
|---|---|---|---|---|
| 10 of 4,000 rows | 2.4 s | 0.1 s | 3.95 s | 0.35 s |
| 6 of 8,000 | 2.2 s | 0.2 s | 3.55 s | 0.2 s |
| 4 of 16,000 | 0.1 s | 0.1 s | 0.9 s | 0.35 s |
| 3 of 30,000 | 0.1 s | 0.1 s | 0.15 s | 0.15 s |

Seed 22 passes at `e000f66c` with both fixes, but its timing differs from the first seconds on, so that proves little.

**Wrong guess.** The first account blamed the 5 s before a standby matches rows on disk. In the trace most stalls had too few unmatched rows for that: the search of the standby's spilled output was at its limit.

**Failed first.** The search grew by one credit for each query, so a transposed join took 5 s longer to reach the raised limit and its copy. It now doubles.
A standby that waited for that copy also read on within the raised limit, cancelled its download, and began another. The raised limit now ends once the search has reached it. `OppositeJoinOrderTest` found both.

**Rejected, by reasoning.** Lifting the limits entirely brings back the stall of [a transposed join](bug-opposite-join-order.md), for which a copy is far faster.
Raising the limit for every standby would let one that nobody waits for use the budget. Removing matched rows from the middle of the queue would not reach spilled output, and the barriers count rows from the head.

**Left.** A difference beyond 131,072 rows, or on a node without budget, still pauses the output for a copy if both standbys have it.

**Test.** `CatchUpTest.unorderedOutputDoesNotStallIfReplicasBeginABurstInDifferentOrders`, with and without a resharding.
Three earlier workloads passed without the fix, two of them with restarted workers: their standbys followed the writer before their first chunk.
