# Speed of the global order and of file input

All figures are from a 32-vCPU machine at load averages of 29 to 95. Unless stated, each is one run, so
only large differences and profiles count.

## One global order

`bench --workload sequence --rate 5000000` acknowledged every event, but output fell 10.7 s behind. The
guess was the single worker thread. The profile showed the ingest loops at 100% instead: 63% of a loop
decoded and encoded ten columns for the feed, although the sink uses two. `sequence` declared that it reads
every field, because it copies them.

| Change | Measured |
|---|---|
| None | Load 29: 5.8 server cores (ingest 3.2, workers 2.5), output p99 10.7 s, not sustained |
| Ship only the fields that an ordered `sequence`'s inline readers use (`FieldDemand`) | Load 63, with three sequencer kills: 4.6 cores (2.7, 1.7), p99 1.0 s, sustained. Feeds fell to 24% of an ingest loop. Rebatching was then 49% of the worker's loop, most of it for the pruned columns' placeholders |
| Also rebatch only the output columns that reach a log (`StageOutputs`) | Load 39, no faults: 2.9 cores (1.7, 1.2), p99 109 ms. The conditions differ, so this does not isolate the gain |

Pruning is limited to placement `order`. Under `seal`, the copied fields break ties in the canonical order.
A sink or stage that reads the whole numbered stream still gets all columns, at the first row's cost.
At 9M events/s with a kill, 7.9M/s were acknowledged and output lagged 12 s.

## Acknowledgement stalls after a kill

An earlier run at 3M events/s with `--fault sequencer-kill` had stalled acknowledgements for up to 30 s. That
did not recur on real processes: the longest stall was 284 ms with the old code at 4M/s, and 3.2 s at 9M/s.

Reading the code gave a cause with that symptom. A replica that has missed committed entries cannot
acknowledge later ones until it has fetched them. It runs 16 fetches at a time and gave each 300 ms. An
expired log went to the end of the queue, and its late reply was dropped. With 120 logs and an overloaded peer,
every reply was dropped, and with the third replica dead there was no quorum. In the simulator, a 600 ms delay
stalled acknowledgements beyond the test's 10 s (`ProducerTest`); the test passes now that late replies count.
Whether this caused the original stall is not proven.

Writers that found a connection unwritable also starved: see `cluster-simulation.md`.

Output stalls after a sequencer kill at 5M/s were 684, 784 and 1,443 ms in one run, and 3,121 and 1,396 ms in
another, both at load 63. At 3M/s and load 25 they were 533, 560, 706 ms. The 1,443 ms stall built up over three seconds,
which suggests lost capacity rather than a slow takeover: the killed node also serves a third of the feeds. No
timeout was changed.

## File input

One thread parsed each file. `BlockReader` now cuts the input at line ends and parses the blocks in parallel,
assuming that each starts at a record boundary. A block that parses without an error proves that for the next
one; after the first failure, one thread continues from that block. A test compares records, line numbers and
errors with a sequential parse. The sorted outputs of all runs that were compared had equal checksums.

| `run` of merchant-risk | Before | Parallel blocks | Also 1M buffered events, and 3 ingest nodes instead of 9 |
|---|---|---|---|
| 20M CSV rows, one file | 28.7 s (load 46) | 17.2, 24.2 s (68, 62) | 20.3, 19.4 s (61, 75) |
| 10M JSON lines, one file | 37.7 s (61) | 17.4 s (68) | 17.5 s (72) |
| 20M CSV rows, 120 files | 14.7, 19.5, 21.3 s (59, 51, 60) | | 23.6, 23.1, 20.7 s (74, 53, 70) |

- With 120 files there was no parallelism to gain, and the blocks cost 6% more user time (242 s against 229 s,
  in two alternating pairs).
- The larger buffer by itself took `produce` of 20M rows from 13.9 s (load 73) to 11.2 s (load 91). For `run`,
  the last column is within the noise.
- Parsing costs about 0.9 µs per CSV row and 2.6 µs per JSON line. It is a tenth of the CPU time of the
  one-file CSV run; most of the rest is in the node processes, which were not profiled.
- Starting the cluster takes 5 to 7 s of each run, and the final seal, the output and the shutdown 3 to 5 s.

## Start-up of `demo` and `run`

A profile of `run` showed that each node spent more time in the JIT compilers than in its event loop, so the number
of JVMs decides the time on few cores. `demo`, and `run` on a small input or on up to four cores, now start three nodes
with all roles. `run` has one controller, since it ends if any node fails, and a shard for each 128 MB instead of 500 MB.
The training run of the class cache now deploys a pipeline and sends events. These changes were measured together.

| Command | Before | After |
|---|---|---|
| `demo` on two cores of a loaded machine | 24.6 s | 17.6 s |
| `run` of 1,000 rows on three cores of a loaded machine | 13.9 s | 5.4 s |

One thread limits each hop of a single file: 0.18 µs for a row in the client's loop, 0.24 in an ingest node and 0.43 in
a worker. Parsing takes 0.9 µs on up to 16 threads, so it was left unchanged.

## The size of `run`'s cluster

The plan was to split one file over several logs, so that more ingest nodes would share it. Four files stood in for
that, on an idle machine. Each row is one run of 20M CSV rows, in this order; the first two probably also paid for memory that the
virtual machine had never touched, so they cannot be compared with the others.

| Files | Ingest nodes, workers | Start, s | Reading, s | Total, s |
|---|---|---|---|---|
| 1 | 3, 12 | 3.4 | 5.8 | 11.5 |
| 4 | 12, 12 | 4.5 | 4.3 | 10.7 |
| 4 | 12 with both roles | 3.1 | 3.4 | 7.8 |
| 1 | 3, 6 | 2.9 | 3.0 | 7.2 |
| 4 | 6, 6 | 3.1 | 2.9 | 7.7 |
| 1, and the parallel collector in the command | 3, 12 | 3.1 | 3.5 | 7.9 |

More logs gained nothing, and fewer nodes were faster. A profile gave the reason: in a run of 10M rows, each node spends
5.5 to 8.4 CPU-seconds in the JIT compilers, and 1.7 to 3.7 in its event loop. So the split was not built, and a shard now needs
a gigabyte of input, counted once for each stage.

| Further change | Gain by itself |
|---|---|
| Create the credentials while the pipeline is planned | Not isolated; both took about 0.3 s in a profile |
| Parse the first million rows while the nodes start | Not isolated |
| Kill the nodes at the end | Not isolated; their orderly exit took 0.4 s in a profile |
| Nodes without C2, for short runs | Four loaded cores: 1,000 rows 6.4 and 7.1 s to 4.7 and 4.4 s; 1.5M rows 10.8 and 10.0 s to 8.9 and 6.3 s; 10M rows 24.8 to 18.1 s |
| The `demo` command without C2 too | 29.5 to 21.9 s of user time, on two cores |

C2 stays for large inputs on more than four cores, where it compiles beside the event loops.

## Awaited sends

A caller that awaited each `send` got 120 calls/s, because each call came just after a flush and waited out the linger.

| Rule for leaving at once | Why not, or why |
|---|---|
| Nothing is unacknowledged | A steady load whose calls are further apart than a commit takes, 3 ms, would send each call alone |
| The call follows an acknowledgement closely | A caller with a little work between calls still waits, and a timer can fall into step |
| The last linger gathered no second call (kept) | 407 calls/s. A steady load always gathers one, so its message rate is unchanged. One call in 256 waits, to notice a change |

## `consume` and `produce`

Batches are now formatted in parallel and written as bytes, and files are hashed in parallel before they are sent.

| Command | Four loaded cores, before and after | 32 idle cores, after |
|---|---|---|
| `consume`, 20M records | 7.4 s, 6.9 s | 4.5 s |
| `consume --with-cursors`, 10M records | 14.0 s, 9.1 s | 4.5 s |
| `produce`, 20M rows | 21.0 s, 21.7 s | 4.5 s |

The old code was not run on the idle machine, so the gain of `produce` is not shown. Its earlier 1.8M rows/s came from
an overloaded one.

## Left

Parsing costs 1.4 µs for a CSV row and 3.8 µs for a JSON line on a loaded machine, and no method has over 11% of it.
`top` and the inner `join` cost four to six times an aggregate. Their profiles are cache misses on an object for each group.
