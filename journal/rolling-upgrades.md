# Rolling upgrades

**Problem.** A connection required equal wire versions, and `RecordCodec` could decode old revisions but not encode them. Every release therefore stopped all nodes and clients.

## Where the level is

| Option | Result |
|---|---|
| A version for each connection, agreed in the handshake | Rejected. Metadata deltas are encoded once and relayed, calls are forwarded as bytes, and messages wait for a connection. Each would have to be encoded again for each peer |
| Tagged fields that an old reader skips | Rejected. It cannot change an encoding, and an old leader would silently drop fields of the records that it rewrites |
| One committed level, named by each message, command and manifest | Built. It costs one byte for each message |

The level byte makes the moment of the switch irrelevant. `--finish` commits only when every node can read the new level, so a node that has not seen the commit still decodes the message,
and takes it as proof of the commit. It stores the level in `identity` first. Hence an old release refuses the directory before it opens any file that it could misread.

A client's message is no such proof, or any credential could end the upgrade. A node drops a client's message of a higher level. In the first design a client switched for all
nodes at once, and an append to two nodes that lagged by milliseconds would have waited 200 ms for its retransmission. A client now follows the last level that it got from each node.

The price of one level is that old clients cannot stay after `--finish`. The command lists those that are connected and refuses. It cannot see one that is not.

Plans are not covered by revisions: the command line compiles them, and a new planner may use anything. So a new release deploys nothing, and a new leader replaces no outdated rules, until the level is its own.

## The test

`NextRelease` compiles six edited sources in front of the class path. Added components alone would exercise only the paths that carry those records. Its level therefore also
inverts every signed integer, so any bytes that are written at one level and read at another give wrong values. Recording a second real release would have tested one past pair, and not today's code.

## Handover

The guess was that a stop costs outputs the 2 s after which a node is down. It did not on one machine: with no handover at all, restarting nine processes at 20,000 events/s gave a longest acknowledgement of 52 ms, and
outputs at most 0.8 s late, when the sequencer stopped (one run, on a loaded machine). Refused connections already trigger elections, feeds and output writers.
A machine that shuts down or a deleted pod refuses nothing, and there the timeouts apply. So on SIGTERM a node passes the leadership on, which took 115 and 240 ms in two samples, has itself recorded as down, and serves for 300 ms more.

- The leader must ignore the stopping node's heartbeats, or they revive it at the next tick.
- A worker that is down for 5 s loses its replicas to a spare, which would copy all state in each rolling restart. One that has announced its stop keeps them for a minute. A new leader forgets that.
- Stopping the whole cluster makes no handover. Each node would wait for a leader that is also stopping, and logs would roll for nothing.
- `catching_up` was a flag of the node, so a replica that moved to a current worker never set it. It now belongs to each replica.

## Results

Nine processes were restarted in turn at 450,000 events/s, with 25 million keys and a costly component, each once the previous one was `live`. In one run on a shared machine,
outputs were at most 0.7 s late, against 0.5 s before; release 0.3.0 had 7.2 s. The longest acknowledgement took 153 ms, while workers restarted and other jobs raised the load average to 50. Before any restart it was 85 ms.

An upgrade of nine processes to a build with the inverted integers ran at 450,000 events/s with 2 million keys and an ordered stage. One worker went back and forward again. This is one run, at a load average of 70 to 105,
with an administrator's credential. The output was verified.

| During | Longest acknowledgement | Latest output |
|---|---|---|
| The last 5 s of the warm-up | 152 ms | 0.66 s |
| Three controllers, two of them as the leader | 33 ms | 0.41 s |
| Three ingest nodes | 63 ms | 0.41 s |
| Five restarts of workers | 41 ms | 0.90 s |
| `--finish` | 20 ms | 0.29 s |

On an idle 32-core machine, nine processes were upgraded to that build in 63 s, under `bench --cluster --duration 70 --time-scale 3600` with `main` at 2M events/s. In this one verified run,
the longest stall of acknowledgements was 43 ms, and that of outputs 0.43 s. `--finish` followed the load.

Not measured: separate machines, where the handover should matter most, and restricted producers, whose rolls pause for three commits.
