# Replicas accepted different entries from one producer

Case: `replicas-accept-differing-entries`. A model-run review of the fix for [false offsets](bug-false-offsets.md) suspected it, and it repeated on real processes.

**Symptom.** A client with a producer's credential sent another event to each replica. The three replicas of the reading shard disagreed and stopped, with every other producer's windows.

**Cause.** A replica served what the writer called committed. Nothing checked that a second replica held the entry, or the same one.

## Fix

`EntryComparator`: under a restricted credential, a replica serves an entry only once it has seen an equal, synced copy on a peer. At most one entry can
be on two of three, and it overwrites the third. Hashes travel beside the acknowledgements. A replica that stalls fetches the entries instead, which also covers
restarts and closed segments; its compared offset is stored in the journal. A recovery ends only at an offset that two replicas have compared. If all three differ, the first replica's entry prevails.

A sibling: a replica that had rejected an entry never fetched again. A valid entry on one replica and invalid ones on both others thus blocked the recovery for good.

An independent, model-run test of this fix suspected another, and a simulation confirmed it: an empty replica copied the third entry, and the two then counted as
equal copies, although a live peer had compared another. A replica without an intact tail now copies an uncompared entry only after every live peer has answered.

| Option, not built | Why |
|---|---|
| One replica forwards to the others | A slow one would pause acknowledgements, and a dead one would stop them while the controllers are down |
| Signed acknowledgements that the writer relays | It needs keys between the replicas, and still a repair of the third copy |
| A hash in the segment's record | It is known only after the entries have been served |
| CRC-32C instead of SHA-256 | A client can construct a collision |

## The second round

If two replicas differed and the third was down, the log waited for it, because it may have served either entry (`differing-entries-beside-dead-replica`).
A replica now serves an entry of an open segment only once a peer has also compared it before any fence. Any two replicas thus include one that has compared each served entry.
If two intact ones differ at their first uncompared entry, the recovery ends the log before it.

This was first rejected, on the guess that it needs another fsync and ballots between recoveries. It needs neither. The rule counts only replicas that have not restarted, so their memory suffices.
And it discards both entries instead of selecting one, so the controllers' commit is the only decision.

**Limits.** They need a faulty client and faults of two replicas at once. If one of the differing two has restarted, the log waits for the third. If one of two equal copies loses its disk
while the other is down, a roll with a false end can replace or discard a served entry (`false-roll-after-two-ingest-faults`). The two replicas that answer hold the same bytes as if the client
were correct and the entry unserved. Only waiting for the third tells the two apart. That would stall every correct producer whose replica restarts while another is down, which
`FalseOffsetTest.trueOffsetEndsASegmentWhoseRecoveryWouldNeedAllReplicas` forbids.

A later attempt narrowed that case, at no cost: the leader raises the named end to the highest committed offset that a replica has reported in its term
(`FalseOffsetTest.rollCannotWithdrawAnEntryThatAReplicaHasReportedAsCommitted`). It stays open for entries after the last report, and after a change of the leader, which the
reproduction now includes. Asking the workers would not close it, because those that have read the entry may run on the two failed nodes. Serving only what all three
replicas or the controllers know would, but output placed `none` would then wait for the controllers whenever one replica is down.

**Tried and undone.** A recovery that ignores a restricted writer's end whenever a replica has restarted passes the reproduction. But the log of a correct producer then
waits for the dead node, and `trueOffsetEndsASegmentWhoseRecoveryWouldNeedAllReplicas` fails. That stall needs only a crash and a restart, and no faulty client.

**Why it cannot be fixed.** Let A, B and C each be an ingest node and a worker, and let entry 0 be on all three.

| | Run 1: a correct client | Run 2: a faulty client |
|---|---|---|
| A, B and the client are cut off from C and the controllers | Nothing is sent | A and B save entry 1. Their workers deliver its output placed `none`, as promise 6 requires |
| A dies, and B restarts | On its own disk | On a copy from before entry 1 |
| The cut heals | The client rolls at offset 1 | The client rolls at offset 1 |

Both runs are inside the fault model. B, C and the controllers have the same disks and get the same messages in both, so they act alike. Run 1 has a live writer and two replicas
of the log and the shard, so it must continue, and give offset 1 to the next event. Run 2 then withdraws a delivered entry. Any fix gives up one of three things:
that progress, promise 6, or the tolerance of an old disk.

**Cost.** Under a `producer` credential only: a hash of each entry on each replica, up to 64 bytes to each peer, and two messages between replicas before a delivery. After a lost one, delivery waits for up to 200 ms. Throughput was not measured.

**Test.** `DifferingEntriesTest`, and `RandomLogFaultTest` under restricted credentials.

## The third round: the log waits

Of the three things above, progress was given up: a recovery ignores a restricted writer's end unless two intact replicas answer. Running the writer on an ingest node was not built, because that node's death would pause its producers.
One dead node still pauses nothing. Once it is a non-voter, after about 5 s, a restart of another blocks nothing either.

Removing that rule closed only one of four paths. `restricted_log.pml` has a counterexample for each, and holds with all fixes (7.4 million states).

| Path | Fix |
|---|---|
| A false end, with one replica absent and one empty | Wait for the absent one |
| An empty replica copied the third entry once all *live* peers had answered, also in a closed segment | All peers must answer, after their fence (`CopyAdmission`) |
| A comparison was kept in memory. After a power loss and a lost disk, nothing told the served entry from the third, although all replicas answered | Two replicas sync their comparison before the entry is served |
| A segment was closed on one replica's comparison, and that replica lost its disk | It copies nothing while its peers differ |

**Cost.** Under a `producer` credential, a delivery waits for one more group commit; an acknowledgement does not. The comparison is a journal record of its own with 16 bytes, because the attachment holds the producer's whole state.
The sync could be omitted when all voters' hashes are equal, since no other entry exists then. That was not built, and throughput was not measured.
The last row waits for good, which needs a faulty client, an absent node and then a lost disk.

The [vote memory](vote-memory.md) later ended the wait for a restarted process whose machine has kept running.
