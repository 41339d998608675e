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
