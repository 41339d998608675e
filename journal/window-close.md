# The close of an hour on one core

## Problem

On 60 one-core machines, Pivara's outputs were 5.2 s late at the close of an hour and a day, and fast holds 4.3 s. A run with faults
showed 19 s.

## Method

One of the ten shards: `bench --workload pivara --rate 200000 --cards 2000000 --merchants 30000 --producers 12 --workers 3
--setting memory=2400MiB --event-start 2026-01-01T23:58:45Z --warm-up 30 --duration 52`, with each worker pinned to one core. Profiles cover
5 s each, and a temporary log line gave each step's wall time and its thread's running and runnable time. The machine had a load average
of 30 to 55, so single runs differ by 30%. The 19 s were not reproduced.

## Where the time goes

**Wrong guess:** that the close is a lot of work, and grows with the hour. It emits one row per merchant, and two minutes have all merchants.

| Part of the close, for 30,000 merchants | Time |
|---|---|
| All components together, beyond an ordinary second | 190 ms of CPU |
| Of which `amount_profile`; the two aggregates' rows; sorting keys | 55; 23; 10 |
| Of which the new windows' tables; widening the lanes for three changed windows | 35; 18 |
| The young collection that promotes the new tables | A pause of 250 to 270 ms; up to 1,200 on fresh machines |
| Waiting for the core while the compilers have it | 790 of the step's 1,560 to 1,620 ms |
| The other stages' ordinary work in that time | Most of the rest |

## Options

**1. Map heap pages in advance (chosen).** A young collection took 8 ms for each promoted MiB, in page faults.

| Young pauses after the first two | Range | Longest within 10 s of the close |
|---|---|---|
| Before, two runs | 17 to 407 ms | 245, 265 ms |
| `AlwaysPreTouch` of the whole heap, which delayed the start by over 10 s | 19 to 45 ms | Not recorded |
| `HeapPrefaulter`, four runs | 13 to 51 ms | 34 to 49 ms |

The first two collections still take up to 870 ms, because the prefaulter waits for 32 MiB of state, so that small nodes use no more
memory. Pretenuring the tables' pages was not tried: the faults would move into the turn that rebuilds the table.

**2. A stage of their own for prefix releases (chosen).** Fast holds and hourly totals shared a stage, which applies one step at a time, so
slices did not help them. Fast hold p99 was 2.02 and 2.44 s before, and 1.68 and 1.77 s after. The stream is shuffled once more: 29 instead
of 25 bytes per event, and about 10 ns in the feeds. The workers' time is unchanged, because the two had separate lanes anyway. Letting a
step overtake the previous step's close was rejected: markers and checkpoints assume one step at a time.

**3. Folds wait for a close (chosen).** They were applied in every step, next to the holds. A lane is now applied when it is full, unless
an eighth of the memory budget is used, as it was after the close with a heap of 2,400 MiB. The total CPU time is the same within the noise.

**4. A lower priority for the optimizing compiler (rejected).** At nice 10 the close took 1.07 s instead of 1.35 to 1.95. But the
unoptimized code saturated the core during the warm-up, which starved the compiler: the workers used twice the CPU for over a minute, and holds were 5.7 s
late. An unprivileged process cannot raise the priority again, so it cannot be lowered for a close alone.

## What remains

The close's own outputs still take 1.4 to 2.0 s in this setting. About 40 deoptimizations and 70 optimizing compilations happen in it, because
this code has never run. A second hour should avoid them, and reuses the first one's pages; that was not measured.

## The regression after the redesign

With dense pages, the seal-to-delivery p99 of a run with a close rose from 1.7 to 1.9 s to 2.9 to 3.7 s.

**Wrong guess:** that the close of the hour had become slower. A timeline of every step, and the delivery time of every sink, showed two closes in such
a run: the hour's, and the end of the load, which closes the next hour. With a third of the load on one shard:

| Last record of | At the hour | At the end of the load |
|---|---|---|
| `hourly_totals` | 1,910 ms | 4,111 ms |
| `daily_totals` | 2,224 ms | 4,286 ms |

At the end of a stream all expiring state is due. The sweep removed 6.7 million cards through the index, one cache miss each, in a single call, which stopped the
whole worker for three seconds. Such a table is now freed as a whole, and every other sweep runs in slices.

The close of the hour was 400 ms of work in `hourly_totals`, which took 1,900 ms: it shared the thread equally with the steps of the holds and the cards, and
then with those of the next second. `daily_totals` starts only after it.

| Change, each with those above it | Work of the step, ms | p99, ms |
|---|---|---|
| Before | 399 | 4,289 |
| The end of a stream frees tables whole; a close folds only the rows of its own windows; results are read by loops that are already compiled | 299 | 1,337 |
| Folds empty their lanes when the next window begins; the shortest work of a step runs first | 182 to 262 | 960 |

These are single runs at a load average of 23 to 38. On the idle machine at full size, the last change took the p99 of crossing to hold from 1,575 to 1,580 ms to
1,461 to 1,542 ms, because the holds no longer share the thread with the cards.

| Scheduling option | Result |
|---|---|
| Priority for steps over reading ahead | Not built. A shard reads nothing during its own step, so there is little to displace |
| Charging a step its expected time in advance | Not built. The scheduler's virtual time jumps when the long step starts first, which reverses the order |
| Weights by expected time | Not built. They would also change the shares of `arrival` stages and checkpoints |
| **A step's quantum goes to the shortest work for the same step number** | Chosen. No other share changes, and no shard waits for more than one step of another |

What remains is cold code. The optimizing compiler takes 450 to 570 ms of the second of the first close, and `AmountProfile.onClose` runs 70 ms before it is compiled.
