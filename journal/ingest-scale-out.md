# Adding ingest nodes under overload

## Problem

Three ingest nodes got twice what they could evaluate, and nine were added. Output stayed at about 300,000 of 600,000 events/s for 150 s.
A move was a roll, so the added nodes got new entries. Readers were still in the backlog, whose closed segments only the three old nodes stored.

## Options

| Option | Result |
|---|---|
| Copy closed segments while all their replicas report that they delay readers | In the simulation the trigger never fired |
| Copy them while all replicas have a load above 0.8 | A node that takes over a backlog is saturated at once, so the same segments moved again and again |
| An idle node fetches raw entries for each read, and stores nothing | Not built. It needs a second read path, with its own failover |
| **Divide the zone's traffic once, and let each moved log's closed segments follow** | Chosen. Traffic does not change with the backlog, so nothing oscillates. It reuses the copy that a drain makes |

The new replica is listed first, so readers prefer it as soon as it has their next entry. Its fetches are exempt from the limits of a
background repair, which allow a busy source only 5 MiB/s. The old replica is removed once the copy is complete.

## Measurements

All runs go from 3 to 12 nodes, so linear is four times the throughput. Each is one run.

| Limit of a node | Machine | Before, events/s | After the nodes have started |
|---|---|---|---|
| Simulated CPU (`CatchUpTest`) | | | Over 80% of linear after 20 s, in the modes SEAL and ORDER |
| 15% of the time, by `SIGSTOP` | Shared, load 45 or more | 300,000 | 360,000 to 480,000 for 40 s, then 840,000 to 1.2M. Over 5 s late for 90 s. Verified |
| The same | Shared, load 20 | 420,000 | 660,000 after 20 s, then 840,000 to 930,000. Over 5 s late for 51 s. Verified |
| One core | Shared, load 15 to 33 | 400,000 | 480,000 to 1.2M for 50 s, and 1.55M once the input had stopped. Verified |
| One core | Shared, load 26 to 35 | 320,000 | A mean of 1.4M from the 11th second on. Not verified: the run was cut short |
| One core | 32 idle cores | 320,000 | 480,000 to 720,000 for 35 s, then a mean of 1.5M. Verified |

In the last run, the nodes' counters of evaluated rows reached 84% of linear after 17 s, and 98% after 23 s. So the work is divided in time, but
**the output misses the target** of 80% within 20 s in four of the five runs on real processes.

There are three causes, whose shares were not measured:

- A new JVM evaluates at 70% of the speed for its first 10 s. Under `SIGSTOP` its compiler is stopped too, which stretches that to 40 s.
- One node of each zone missed the first division, and waited 10 s for the second. Each step needs all four nodes of a zone.
- Readers leave slow servers for other zones, also under general overload. A trace of each reader's servers and offsets, in a sixth run, showed the added nodes at the right offsets.
  But one worker read 17 logs from the old node of another zone, which then advanced at a fifth of the others' speed and held back every step. The two feeds of one worker also
  chose different servers for the same logs, which are then evaluated twice. That run delivered 1.2M to 1.4M events/s from its 6th second on, with nodes that evaluate 380,000. It was not verified.

My first guess had been rows that are read ahead. Not tried: making a node refuse other zones' readers while its own zone has a backlog, and moving all feeds of a worker together.

## A test that passed by a narrow margin

An unrelated change of the journal's group size made `CatchUpTest` fail, with 230,000 events/s where it requires 307,000. The log of the moves showed two faults:

| Fault | Change | Effect in the simulation |
|---|---|---|
| While the added nodes were too new to be targets, the balancing of counts gave them three of twelve logs, without their backlog | It waits while the source delays its readers | An even division, but one mode still at 276,000 |
| A saturated node served one fetch in each of its long iterations, so the added nodes ran at half speed for 10 s | Fetches of a takeover share an iteration, for up to 4 ms | All nodes at full speed after 8 s, with either group size |

One run on real processes followed, with one core for each node and a load of 70 to 110 on the machine. Evaluation was linear after about 25 s, but output stayed between 0 and 1.4M events/s, with a mean of 520,000 against 400,000 before.
It was verified. The cause of its last 10 s without output was not traced.

## Three faults that only real processes showed

Runs with each node limited by `SIGSTOP` to 15% of the time, on a machine with a load average of 80 to 140. They logged each reader's servers, and each node's evaluated rows and CPU time. Each row is one run before the change and one after it.

| Fault | Evidence | Change | Afterwards |
|---|---|---|---|
| A node that joined a second later missed the division. Writers' rolls then gave it a few logs, so it was no longer underused | One zone stayed at 49, 13, 17 and 18 logs, and its second node evaluated nothing for 35 s | A division waits up to 8 s for nodes that are starting. An overloaded node with 1.25 times the mean traffic also gives logs to overloaded ones. Traffic is the mean of 4 s, not one report | No node had more than 29 logs after 27 s. `LogPlacementTest` has both cases |
| Saturated servers accepted other zones' readers. A backlog is evaluated on background threads, so the event loop was under its limit of 85%. The simulator evaluates on the loop, and never showed it | All three workers left servers, in 124 changes of their routes. One moved 74 logs to another zone's old node | A server also refuses while its background threads are 85% busy | One worker did so, in 32 changes |
| About a minute later, output almost stopped while all nodes were busy. This is probably the untraced stop above | Means of 134,000 events/s over 85 s, with five samples of 8 s at 0, while each zone evaluated about 580,000 rows/s | See below | 316,000 events/s, and no sample under 149,000. The slowest nodes allowed about 440,000 |

The feed of the `errors` sink has no rows, so it reads ahead on the faster nodes and caches the other feed's rows. Its logs reach a server at different times, so its spans mix entries that are many steps apart.
The other feed then needs slices, and its rows are combined, so each slice is evaluated again. That runs on the event loop, but it first waited for a turn of the background threads, which the stream with less lag almost always won.
A slice no longer waits. In profiles afterwards, slices took 23 to 25% of the two faster nodes and nothing on the slowest.

**Wrong guess:** that the `errors` stage had jumped ahead by copying a peer's state. Two zones did so in the first such run, but the stop repeated with one copy, and began before it.

**Left:** those entries are still evaluated twice, and the second time on one thread. Spans that end at a step's boundary, or slices on the background threads, would remove that. It arises only while the added nodes together remain too slow for the input.

## Cold code and the throttle

To separate the compiler from the division, twelve nodes first ran the load for 24 s. Nine were then drained, all were limited as above, and after 24 s of overload the drain was cancelled. Load average 92, one run:

| Seconds after the cancellation | Before | 0 to 8 | 8 to 16 | 16 to 24 | 24 to 32 | 32 to 48 |
|---|---|---|---|---|---|---|
| Output, thousand events/s | 199 | 224 | 748 | 674 | 748 | 823 |

With compiled code, the target of 80% of linear is thus met after 8 to 16 s. With new processes on the same machine, output reached 300,000 to 450,000 events/s, for two reasons:

- A new node evaluates about 3,800 rows for each 10 ms of CPU time and an old one 5,700, because its compiler is throttled too. The compiler still took 12 to 22% of a new node after 80 s.
- The throttle resumes all nine nodes at the same instant, so their 27 busy threads compete for the cores. On ten shared cores, the nodes that were resumed last got 0.22 cores and the first 0.35 to 0.45. A step needs all four nodes of a zone.
  The run above staggered the throttles and used all cores, so it removes both causes and does not give their shares.

## On an idle machine

Three verified runs of `37a57177` with new processes, on 16 of 32 vCPUs and tmpfs. Two other cases ran on the remaining vCPUs until the nodes were added. Three nodes delivered about 335,000 events/s, so 80% of linear is 1.07M.

| Seconds after the nodes have started | 0 to 11 | 11 to 22 | 22 to 32 | 32 to 42 | 42 to 52 | Over 5 s late for |
|---|---|---|---|---|---|---|
| Output, thousand events/s | 179 | 539 | 658 | 718 | 1,137 | 62 s |
| | 239 | 478 | 898 | 1,017 | 1,018 | 55 s |
| | 239 | 419 | 719 | 838 | 1,137 | 57 s |

**The target of 20 s is missed:** it takes 40 to 50 s, and one run stayed at 76%. The case's own limit of 60 s held in two of the three runs. An earlier build needed 51 s in one unconfined run, so the changes above show no gain on a quiet machine.
Not tried: running the plan's feeds on generated rows before a new node takes logs.

## Both changes are reverted

`2ff3cfff` and `43bcf0d9` gained nothing on an idle machine, and a zone's outage then collapsed. The longest lateness of outputs, in verified runs of
`bench --workload pivara --seed 412 --warm-up 25 --duration 45 --fault zone-kill --outage 20,999` on 32 idle cores, of which the last three pairs alternated:

| With both | Without |
|---|---|
| **13.2 s, 18.1 s**, 0.6 s, 0.9 s | 0.8 s, 2.0 s, 0.8 s |

Two of four against none of three does not prove the cause, and the commits were not separated. The suspect is `43bcf0d9`, which lets a returning zone's slices run on the event loops of the healthy zones.
The faults that they fixed are open again. Measure this case before restoring either.

## Dividing once, and evaluating once

On ten shared cores, the case's lateness grew from 22 to 85 s although each zone evaluated about 900,000 rows/s for an input of 600,000. Each node's evaluated rows and threads showed three causes.

| Cause | Evidence | Change |
|---|---|---|
| The division ran when the first added node was ready, and writers' rolls gave the others logs without their backlog | Two zones kept 49 of 97 logs on the old node, and two nodes evaluated nothing for 25 s | It waits up to 8 s for the zone's other added nodes, counts each log for its present node, and also moves the backlog of logs that have rolled by themselves |
| The feed without rows read ahead in spans that crossed many steps, so the SEAL stage needed slices of combined rows | Evaluation moved to the event loops, and output fell to 0 to 200,000 events/s | While a SEAL stage reads a source, the backlog spans of other streams end at its major steps. `SharedBacklogTest`: 1.53 evaluations of a row before, under 1.05 after |
| Servers whose background threads were saturated accepted other zones' readers | Their sent bytes doubled while one zone's nodes became idle | Such a server refuses. This is the first of the reverted changes; the second, which ran slices on the loop without waiting, is not needed |

Not built: under general overload, all zones could read each log from one replica, which would triple the capacity for costly feeds. It would also triple a server's readers, which is the limit of a wide cluster, and end the zones' independence.

### Results

`CatchUpTest` gives 97% of linear with each of six seeds. A first version gave 75 to 97%, because a second division followed the noise of the traffic reports.

Verified runs on ten cores of a machine with a load average of 60 to 160, so only the shares compare:

| Build | Logs on the nodes of a zone | Evaluated rows/s of a zone | Output | Peak lateness |
|---|---|---|---|---|
| `6c7d3edb` | 13 to 49 | About 900,000 | 0 to 500,000 | 85 s |
| With the three changes | 20 to 26 | About 700,000 | 200,000 to 800,000 | 63 s |

**The case fails there.** The nodes that the throttle resumes last get half the CPU time of the others: 105,000 to 150,000 rows/s, where their quarter of the input is 150,000. A step needs all four nodes.

**Withdrawn: a correction for the nodes' speeds.** For two minutes after a division, each node for which the SEAL stage waited gave a quarter of its logs and backlog to nodes that were eight steps ahead.
In its one run, at a load average of 158, a whole zone evaluated less than the input, the counts went from 6 to 48, and the lateness reached 85 s. It is untested on an idle machine.

## A division that followed one report

`CatchUpTest.addedIngestNodesEvaluateTheBacklogOfOverloadedOnes[ORDER]` fell to 270,070 events/s, where it requires 307,200. Each node's evaluated rows and a log of the moves showed two faults.
The suspect was `a0822c6b`, but in that run no node was relieved until the last 6 s. It was not reverted for a comparison.

| Fault | Evidence | Change |
|---|---|---|
| The division weighed each log by one report of a saturated node | Seed 1: two zones got 5, 3, 3, 2 and 7, 2, 2, 2 of 13 logs, and three more divisions followed | If the latest reports show an underused node, it sums those of up to 10 s, equally many of each node. Without that condition, logs moved in `movesNothingWhileAllNodesDelayTheirReaders` |
| Added nodes delay their readers while they evaluate the backlog, so the balancing of loads moved their logs again, without the backlog | Seed 2: one node got 9 of 13 logs, 10 s after an even division | It leaves out the added nodes of a division for 90 s, like nodes that have returned. So a slow added node is relieved that much later |

| Seed | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | Mean |
|---|---|---|---|---|---|---|---|---|---|
| Before, thousand events/s | 270 | 291 | 357 | 366 | 317 | 294 | 290 | 330 | 314 |
| With both changes | 326 | 306 | 357 | 335 | 317 | 359 | 296 | 340 | 329 |

These runs preceded the condition. The first change alone gave 326, 291, 357 and 335 with seeds 1 to 4. **Seed 4 is worse, and seeds 2 and 7 still miss the limit.**
With seeds 1 to 4 the logs are now divided evenly, but single nodes still idle for up to 12 s, and output varies from 100,000 to 590,000 between samples of 2 s. Readers that leave for another zone's server are the suspect; they were not traced.

## Cuts that advance one log

A change of the send window's timing made that test fail again, at 306,000 events/s. A trace of the readers' servers refuted the suspect: they left for other zones only briefly.
But the same nodes idled in all three zones at once, so the cause was in the data. When a log moves to an added node, its producer sends its buffer at once, and for 30 to 100 cuts only that log advances.
A shard requested 64 cuts ahead, so only that log's server had work.

A shard now requests up to 1,024 cuts, fewer if they hold more than 32,768 offsets. A poll still names 64 ranges, but skips those in which its server has nothing to send.

| Seed | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
|---|---|---|---|---|---|---|---|---|
| Before, thousand events/s | 306 | 306 | 328 | | | | 294 | |
| Polls of 1,024 ranges, which grow with the number of logs | 392 | 380 | 417 | | | | 402 | |
| **Polls of 64 selected ranges** | 391 | 394 | 427 | 430 | 395 | 458 | 401 | 407 |

Linear is 384; more is possible for 10 s because rows have been evaluated ahead. The test now requires 90% of linear in the mode ORDER. A source with over 512 logs gains nothing, and real processes were not measured.
