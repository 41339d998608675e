# Copying state instead of replaying

## Problem

A replica copied a checkpoint only after its input had been truncated, and a replica that made any progress held truncation back.
So a slow replica replayed forever. On 60 machines one fell from 20 to 186 steps behind and never copied. `journal/feeds.md` had assumed the opposite.
A download also deleted the replica's own checkpoint first, and started over after 3 s of silence.

## Who knows that a replica is behind

| Option | Result |
|---|---|
| The controllers decide | Rejected: reports are a second old, and it would not work without a leader |
| Derive it from votes | Rejected: a shard with little output, or with written outputs, has no votes to compare |
| Peers exchange a position (step, entries) three times a second (chosen) | One small message for each pair of nodes. It is only a hint; no safety rule uses it |

The same message decides the scheduler's class. Positions are ordered totally, so at most one replica of a shard is in the background.
Background work as a whole gets an eighth of a saturated node. A weight for each task was rejected: thirty lagging replicas would outweigh one needed one.

## First design: copy when that is faster than replay

The replica measured its rate for 1.5 s and compared the time to reach a peer's checkpoint with 2 s + size / 50 MB/s. It went on replaying meanwhile.

It bounded the lag, and a zone returned: Pivara at 1M events/s, zone killed for 30 s, three replicas 33 s after the restart, holds at most 2.1 s late.
Nine four-core machines at 2M events/s showed two faults:

- **Wrong guess: that a background replica costs others nothing.** One lagging `card_velocity` replica made its zone evaluate 7 to 10M rows/s instead of 2M,
  because its offsets get a scan of their own. A copied checkpoint is up to 30 s old, so the copy did not end that.
- After a power loss all replicas lag, and they copied from each other 266 times in 60 s. Each copy moves a reader to offsets that nobody else reads.

## Second design: stop reading, and copy a fresh checkpoint

A replica that is not needed and gains too slowly stops reading, and asks a current peer for a checkpoint. Nobody copies from a peer that lags.

`CatchUpTest.workerThatIsTooSlowForGoodStaysSecondsBehind`, simulated, one worker at a fifth of its speed for 40 s:

| Design | Evaluations per event in the slow zone | Copies | Greatest lag, summed over three stages |
|---|---|---|---|
| First | 2.54 | 33 | 34 steps |
| Second | 1.60 | 15 | 34 steps |

The same zone kill on real processes, one run each, on a shared 32-core machine:

| Design | Load average | Rows evaluated in the returning zone until it was current | Three replicas after the restart | Latest hold |
|---|---|---|---|---|
| First | 53 | 4.5 to 6.9M/s | 33 s | 2.1 s |
| Second | 68 | 1.0 to 4.5M/s | 55 s | 2.3 s |

The second run was slower, and the machine's load does not explain all of it. `card_velocity` (171 MB) took 14 s to restore the old checkpoint that truncation
forced on it, and 8 s for the fresh one. Writing it takes 0.55 s. In isolation a restore cost 275 ns for each partition against 23 ns to write it, 70% of that in the key index.
The estimate of 50 MB/s was a guess, and was too high by a factor of two or three at that commit. Writing the pages lane by lane then cut the restore of that file
from 3.2 to about 1.0 CPU seconds, which is 90 MB/s, together with the slots that its three components now share.

In a further run the replica was gaining two steps a second, 29 behind, when it was suspended, and then waited 25 s: a checkpoint cost its peers over 1 s, so its request changed nothing.
The estimate had left out that wait. Peers now report it. This last change has a unit test, but was not measured on processes.

A third replica is suspended only while it does not gain on the slower peer, and measures again after 20 s. Otherwise a slow machine that happens to be second
would keep a faster one idle.

## Keeping the own checkpoint

Spill files of different replicas have the same names, and `Disk` renames only within a directory. Two alternating directories would have changed the layout of
released data. So downloaded files get a prefix with their checksum, a staged manifest is the commit point, and a start repeats the renames.
The file sizes are the only progress record, which makes a download resume after a restart too; checksums are verified once at the end.

The first timeout rule switched peers after 2 s of silence and one answer from the other peer. A test that dropped chunks showed it alternating between both and
deleting its files each time. A node that was cut off itself would have done the same. Now the other peer must keep answering while the source does not.

## Copies that could not help

On 60 one-core machines, without any fault, replicas copied 526 times in 100 s and the cluster never caught up. Cold servers were a few seconds behind,
so a replica's rate over 1.5 s was often zero, and any checkpoint ahead of it looked faster than replay. Each copy moved a reader to new offsets, which loaded its servers further.
After a power loss, replicas were also suspended for 20 s although no peer was current, and so none could be copied.

| Option | Result |
|---|---|
| A replica that waits for input copies only after 15 s of lag | `StateTransferTest` requires that one which is cut off from its servers stays within 5 s, and that is right |
| Back off after every copy | Rejected: it would also lengthen the lag of a slow worker, which copies do help |
| **Tell the cases apart (chosen)** | With work that waits for the CPU, copy from 4 s of lag. With slow input, from 15 s. With no input at all, at once, unless input came after the last copy |

The lag is the age of the oldest position of a peer that the replica has not reached. Rates cannot give it, because they are zero for a stage between its steps.

Suspension now needs a current peer. Before the servers had their cache of spans, these two changes raised the evaluations after a simulated power loss from under 1.3 to 1.54 for each event, probably because the
copies had realigned the readers by accident. With the cache they do not.

`worker-slow` for 110 s, Pivara at 2M events/s, one run at a time when the machine had 2 to 9 of 32 cores idle: the slow worker copied 23 times, and its `card_velocity` replica
stayed 3 to 25 steps behind without a trend. The latest sealed window was 0.8 s late, and the latest hold 1.9 s. A cycle takes 12 to 19 s, most of it the restore, which runs as background work on half a core.

Checkpoints no longer pause the replica; see [checkpoints in slices](sliced-checkpoints.md).
