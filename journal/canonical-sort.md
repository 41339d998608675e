# Canonical sort

## Problem

A component placed `seal` applies its writes in canonical order. In the main job, a step releases
about 200,000 rows of five columns ten times a second. The budget for feeds and engines, operators
included, was 100 ns per event and replica for `main`, and 1,200 ns for `pivara`.

All figures are thread CPU time in ns per event from `EngineBenchmark` (testkit's tests), with one
shard and the serial collector, on an AMD EPYC with 1 MiB of L2 per core. Other jobs kept the load
average between 15 and 73 on 32 cores. Figures in one table were measured at the same time unless
stated; figures of different tables are not comparable.

A reference loop on that machine gathered 8-byte values at 0.5 to 0.8 ns from up to 320 KB, at 4 to
9 ns from 8 MB, and at 10 to 15 ns from 32 MB. Two passes over five columns and two state lookups
therefore have a floor of roughly 40 ns.

## Options

**1. Sort the whole step.** Batches stayed as they arrived. A step copied the closed rows together,
radix-sorted their indexes and gathered slices. Gathering and loading tie keys took 22% of the
samples, because each column of a step is larger than L2.

**2. Sort on arrival, merge in slices (chosen).** A batch is sorted by its timestamp alone, so a
release is a binary search. Each slice takes about 6,000 rows up to a common time from all runs, and
sorts them in reused arrays with the timestamp and the next key packed into one long. The same merge
reads spilled runs. The two runs were minutes apart:

| `main` | Accept | Step | Total with codecs |
|---|---|---|---|
| Option 1 | 89 | 234 | 377 |
| Option 2 | 125 | 124 | 300 |

Slice boundaries now depend on arrival, so each task got its own output for errors. Before, fixed
slices had been the only reason why a shared error log was identical on all replicas.

**3. Group a step's rows by key hash (removed).** Order matters only within a key, so a step can
apply its rows in 32 lanes, each of which touches a part of the state. A commutative aggregate can
read the same buffer and get the same locality. Running 32 shards in one process had cut the steps
of `pivara` from 1,955 to 1,186, which suggested a large gain. The commit "Group a step's rows by
key hash, and fold from sorted buffers" has the code.

| Total | `main` | `pivara` |
|---|---|---|
| No lanes | 192 | 2,049 |
| Only the folds read the sorted buffer | 208 | |
| Lanes by an independent hash, and folds | 217 | 2,032 |
| Lanes by the state tables' hash, and folds | | 2,387 |

Wrong guess: the gain of 32 shards was not available to lanes. The operators' prefetching had
improved in between, and separate shards also have small tables that grow cheaply. Worse, inserting
keys in hash order into a growing linear-probing table is quadratic. Before the tables could detect
clustering, a run that takes a minute had not ended after ten. lanes.md has the design that works.

**4. Recycle the buffers' arrays (chosen).** Buffered rows live for 300 ms or more, so young
collections copied all of them. Three runs of `main` with a 128 MiB young generation:

| | Collection pauses | Total, pauses included |
|---|---|---|
| Before | 73, 71, 51 | 269, 249, 240 |
| Searching a run near its position, copying before the fold, gathering in operator-sized ranges | 74, 78, 53 | 257, 260, 245 |
| The same, and recycled arrays | 10, 4, 7 | 189, 172, 192 |

The three small changes show no gain by themselves. For `pivara`, one run of each gave pauses of
300, 269 and 215 and totals of 2,052, 1,888 and 2,066, which is within the noise of its growing card
tables.

**5. The same sort for closing partitions.** Final output is sorted by key. Replacing the operators'
packed comparison sort with the radix sort cut the samples in four closes of about 300,000 totals
from 140 ms to 86 ms (one profile each).

**Huge pages** changed `main` from 352 to 346 under option 1, and `pivara` from 3,600 to 3,267.

## What remains

Both budgets are missed: about 180 ns for `main` (about 40 of them in feeds and codecs) and about 2,000 ns
for `pivara`. For `pivara`, 45% of the samples were in the state tables, a third of those in growth,
because the ten measured seconds are the ones in which the card tables fill. Windows that are
constant in a batch are still gathered, encoded and buffered like any column: three of eleven in
`pivara`.

With one mark per hour (`bench --workload main --seal-interval 10000`, one shard, load average 26),
a step releases 20 million rows, and seal to delivery took 2.1 s against a limit of 1 s. The output
was verified. That work divides among shards.
