# Deciding whether a poison record has been delivered

## Problem

A skip or a corrected jar must not change delivered output. Release 25aab069 inferred what had been delivered from four local sources: a frontier
file that was synced before each output, the peers' log ends, a scan for missing rows, and counts of equal records. Four bugs stayed open:

| Bug | Cause |
|---|---|
| [A delivered record was skipped](bug-skip-without-voters.md) | An old marker file, or the empty log of a spare, passed for a replica's history |
| [The wrong equal record was skipped](bug-unabortable-second-skip.md) | A skip began at the first equal record, and a checkpoint made that final |
| [A large step had no remedy](bug-false-processed-record.md) | Runs buffer different rows when they stop |
| [A waiting record had no remedy](bug-replay-timeout-merges-frontiers.md) | The merged frontiers of two runs include callbacks that neither has run |

In an ablation on the 60-component example, the sync took 73 of the workers' 973 ns for each event and replica.

## The first plan, and what was wrong with it

The plan was to end every unit of a custom component's output with its input frontier, fence the output at a decision, and apply the decision after the
last committed frontier. It was changed for these counterexamples, which were found by reasoning and by the existing tests.

| Part of the plan | Counterexample | Instead |
|---|---|---|
| The frontier ends a unit | Readers would have to hide a unit that has no end yet | It precedes the unit's first confirmed row |
| Frontiers in computed logs too | They would be lost with the two disks that hold the log. And an entry's offset already determines its input | Vote recovery |
| A record within the frontier is delivered | One run reads a query, another applies its step. A checkpoint of one and the frontier of the other include a callback that never ran | A replay without the record decides |
| The replay up to the frontier has no timeout | A loop that depends on the order of writes would hang the worker | The timeout stays |

Merged frontiers could also be prevented, by keeping all frontiers and checkpoints in one chain. Every variant made healthy shards wait for an unreachable
input or for credit, which is why the old replay had a timeout. The chosen replay runs only after a failure.

## What was built

| Mechanism | Fixes | Cost |
|---|---|---|
| `LogEntry.InputFrontier` and `OutputFence` | Replaces the synced file, and survives the loss of all workers' disks | One entry for each unit. A failing replica causes one or two failovers of each output, and reports its stop only if the logs can be opened |
| `OutputVerification` | The waiting record; also logs of earlier releases, which have no frontiers | A replay, with a hash for each row since the checkpoint, on disk beyond a limit |
| A flush before the stop | The large step. The earlier analysis tried to flush at the failure, where memory may be exhausted, and overlooked that a second run stops *before* the callback | None |
| `WriteCount`: a skip takes the last equal write | The wrong equal record. A skip that is still unused can always move to an earlier record | A replay without callbacks, instead of a second timeout |
| `VoteRecovery` | The delivered record. A stored failure counts only if the controllers name its process as the previous start. A replica without files says so | A skip is refused if one replica has lost its files since the record arrived, and another has restarted |

`VoteRecovery` keeps the idea of the old bound from the peers, because no stored fact can replace it: the votes are on the disks that may be lost. It adds a bound
from the input. So a restart during another worker's outage no longer blocks the skip of a later record.

**Old disks.** The first version counted only empty disks as lost. With one voter restored from a copy and the other wiped, the simulator skipped a delivered record, and so it
did with both voters restored (`ReplacedReplicaSkipTest`, six failing cases). Now a disk names the process that last wrote it, and counts as lost unless the controllers name
the same one as the previous start. A snapshot of that very process equals a crash at the same moment, so once any replica is known to be lost, both others must have recovered.

| Rejected | Why |
|---|---|
| Always requiring two recovered replicas, which would also cover two such snapshots | A record that arrives while all workers are down could never be skipped |
| Counting every shard without files as lost | Workers that crash right after a deployment lose the skip (`UnorderedSkipTest`) |
| Storing each vote in the controllers first | A Raft round in front of every output |

## What the simulation found

The directed tests passed before `simulate --poison` existed. Its first 900 seeds found these:

| Symptom | Cause |
|---|---|
| A checkpoint could not be read | Its count of pending entries included the frontiers |
| A delivered record of an ordered stage was skipped | A replica that a correction had made void dropped committed entries, and still counted as recovered |
| A record was delivered and skipped | The verification read the inputs in another order, so it ran the record before it began to omit it |
| A false "not deterministic" | Replicas at one frontier differ while a single skip is pending |
| A false mismatch of a computed log | Votes from before and after a decision were compared |
| A corrected shard never resumed | Its last valid replica needed a vote to reach the switch point, and the others accepted only a checkpoint beyond it |
| With one worker down, only one replica stopped | The other ran out of credit before the record, because nothing confirmed its rows |
| `deploy --replace` never returned | The rebuild of a lone replica counted as progress |

A further 450 seeds found one more wrong answer. A replay failed at a delivered record and moved a single skip to it, so the frontier covered a record that the replica had not
processed. A second skip was then accepted, and that record was both delivered and reported. A failure of a record that already has a single skip now always gets a verification.

A later seed had two replicas at different records and a third without a checkpoint. A correction needed two equal or three different stops, and now needs any two.

## Fusing custom components again

The design below was not built; [another](fused-components.md) was. Fused components share an input position, so a stopped one needs a position of its own. These parts are already for each component: its output
logs with their frontiers, the decision's record, and the sections of a snapshot.

| Option | Assessment |
|---|---|
| Replace the plan by an unfused one after a failure | Needs a barrier, which the stopped shard cannot reach |
| Keep the failed component's input in the shard's state | Its steps and markers must be kept too, and the state grows with the outage |
| Split the shard at a checkpoint | Preferred. A decision moves the component and its logs to a second shard on the same nodes. Both restore their own sections, and the second stops and retains its input in the logs |

The split needs a shard that placement, truncation and the status know although the plan does not list it. Resharding one stage needs the same, so they should share it.
