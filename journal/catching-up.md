# Catching up after an outage

## Problem

On 60 one-core machines at 2M events/s, Pivara's last windows were 232 s late after a power loss of all machines. Each ingest
node had evaluated 99 to 335 million rows, for a backlog of about 12 million.

**Wrong guess: that evaluation is the cause.** The machines' CPU samples show an ingest node saturated for 35 s and then nearly idle, while
several workers stayed saturated for more than two minutes without new input. One of those was 370 steps behind in `card_velocity`, had its memory budget
of 570 MB in use, and allocated 1.3 GB a second.

## Causes

This command reproduces it on one machine. On four cores the JVMs take a long time to start, so the outage lasts about 48 s:

    bin/sealflow bench --workload pivara --rate 200000 --producers 12 --merchants 30000 --cards 2000000 \
      --controllers 1 --ingest-nodes 9 --workers 3 --setting memory=2300MiB \
      --fault power-loss --outage 20 --recovery 200 --warm-up 50 --duration 100

A worker spent up to 48% of its time in `SpilledRun`. It had buffered and spilled the whole backlog, and every step then decoded
each block that held one closed row. Three things combined:

| Cause | Change | Gain by itself |
|---|---|---|
| A step waits for its slowest server, and the shard meanwhile took all that the others sent | A sealed shard with a known step reads only the logs that this step lacks | None in that command: 156 s before and after |
| A step named each producer's *latest* mark. While one producer resent its backlog, each of its steps required all that the others had sent | The leader remembers up to 1,024 offsets of each producer, and a step names the first that covers it | Not measured by itself |
| Spilled rows are sorted by lane first, so most blocks span the whole time of their run | Blocks end at lane boundaries | Not measured by itself |

The first change was expected to suffice. The second cause was found because the profile still showed a spill. With all three and the
other changes up to `5f51ee4`, the command gave 127 s, and reading spilled blocks took at most 11%. The backlog was still spilled.

Seven one-core machines, with the load per machine of the full cluster, stalled 45 s after a power loss with the first change and 46 s with all three.
Each worker has one server there, and nothing was quadratic in either run: 20 s pass until events are saved again, and cold JVMs then
replay at about twice the input rate.

Only sources are held back. Their rows are committed before their step is, so the wait always ends. An upstream stage's marker can wait for disk space,
which reading its other logs frees.

## It did not help on 60 machines

At `5f51ee4`, with 27 workers instead of 30, the last windows were 254 s late. The runs differ: this time outputs were already 48 s late when the power failed,
saving resumed after 41 s instead of 23, and the load went on for 33 s instead of 4. A gain is not shown, and a regression is not excluded.

- At the end, three replicas of `card_velocity` were still over 200 steps behind, and two of them buffered about 500 MB. One had read about two minutes of input
  in 200 s, with its machine saturated. In the steady state a whole worker takes 0.36 cores, so replay is several times as expensive per row.
- No profile was taken there. Locally, rows beyond a quarter of the memory budget leave the lanes for the sorted buffer, which takes up to 43% of a replay.
  Why those replicas still read that far ahead is not known. Candidates are one large step for the outage, and logs of one stream that advance
  evenly by entries although a resent entry holds 50 times as much time.
- The controllers took 30 s to settle on a leader. Four terms ended within 0.3 s each, on cold JVMs that also ran the sequencers.
- A worker with 60% of its core in use has little left to catch up with. One that lost power alone was still saturated four minutes later.

## The repeated evaluation remains

A reader that is slower than its server has no credit when its cohort is served, and is then served alone. Pivara on ten shards has 20
streams of the full rate, which matches the 8 to 28 evaluations. This is an inference from those counts. In the later run, with a longer
backlog, each ingest node evaluated 290 to 680 million rows.

| Option | Why it was not built |
|---|---|
| Hold a cohort for members that lack credit | All shards would go at the pace of the slowest, and the workers are the bottleneck |
| Evaluate once from the rear, and queue the chunks on the server | About 300 MB would be promoted on each ingest node, and those pauses delay acknowledgements |

The cost limits itself: when a server is the bottleneck, its readers have credit and merge.
