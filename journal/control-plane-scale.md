# The control plane at 1,000 nodes

**Problem.** A message costs a one-core machine about 100 µs. Steps at 10 a second and heartbeats at 4 a second, to and from 1,000 nodes, would be 18,000 messages a second at the leader.

**Tree.** Each node derives its parent from the list of registered nodes, so there is no protocol to agree on the tree. Two layouts were rejected by calculation: numbering only the live nodes moves nearly everyone when one fails, and attaching orphans to their grandparent gives the leader about 170 children when a zone fails. Orphans instead spread over their parent's level. Each answer carries the age of the path to the leader, which also dissolves cycles between nodes with different views.

Simulated, 1,000 nodes and 1,200 logs; the busiest controller's and relay's messages per second, and the longest lag from a mark to its step:

| Phase | Steps 50 ms apart, reports every 25 ms | 95 ms and 50 ms (kept, see `controller-cpu.md`) |
|---|---|---|
| Steady | 714, 702, 137 ms | 573, 585, 420 ms |
| Ten top relays lost | 762, 1,122, 1,818 ms | 615, 924, 1,825 ms |
| Leader lost | 465, 1,080, 640 ms | 376, 900, 770 ms |
| Zone lost | 474, 849, 181 ms | 386, 669, 442 ms |

The second column's lag also counts follower controllers, which now get steps only every 250 ms; at 200 nodes that made it 389 instead of 168 ms. The leader's load is the same at 200 nodes as at 1,000.

**Retained steps.** The first 1,000-node run filled a 6 GB heap, because its workers took no checkpoints and every node held every step as objects. A stopped shard would do the same in production. Steps are now kept encoded, and slow down as they accumulate.

**Key ranges.** A producer that seals 300,000 merchants in random order has up to 150,000 intervals. Reports carry only what is new; a leader that misses one asks for all. The members' marks are intersected in a binary tree, so a mark recomputes 7 of 119 intersections for 120 producers. At that size marks took 1.37 bytes per (merchant, producer) and reports 1.46, and after each of the 300 rounds exactly the merchants that all had sealed were closed.

**Power of the tests.** With one safeguard removed, in 60 random fault seeds: no end offset for a removed producer failed 60, no floor for a joining producer 51, and no membership check on a step 1. Truncating behind one checkpoint failed no test. The last two now have directed tests, which fail without them. Steps also wait for a membership change in flight, to keep it from starving; that wait had to be removed as well, since it hides the race.

**A roll storm.** On 698 machines at 10M events/s, with 201 shards, messages and the JIT compiler saturated the ingest machines. Writers found replicas silent for 1 s and rolled, every 250 ms without a quorum, to nodes to which they had no connection yet. One ingest node ended with segments of 289 logs instead of 20, 84 of 600 producers expired, and some got no acknowledgement for 60 s. Readers followed the short segments at different times, so rows were evaluated about ten times. The outputs were correct and 75 s late. Three changes went in together: a writer's rolls back off, the leader rations those that a quorum does not need, and a recovered log reopens on its previous nodes. In the simulator, with 1.5 to 6 s to connect, a writer without backoff commits nothing in 60 s.

**A healing zone.** The 11 workers of a zone that had been cut off became live within 1.1 s. The placer ran after the first one, found the others dead for more than 5 s and a spare in the right zone, and moved 302 replicas to that one machine. Moving them back took five minutes. A replica is now not replaced within 5 s of the return of a worker of its zone.
