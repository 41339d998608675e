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

`send` with a wait for each acknowledgement is limited to 120 calls/s by the 8 ms linger. That was left, because
the linger is what lets producers share messages.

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
