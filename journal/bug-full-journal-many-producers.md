# Full journals with many producers

## Problem

Seven of 100 seeds of `GroupScenario` failed. All seven exceeded the 60 s for progress, and none broke another promise. The three that were traced had the small journal budget
of an overloaded seed, 160 to 290 KB, which was chosen for 5 producers and now served about 40. Each log advanced by six entries for each truncation, about every 3 s.

## Causes, in the order found

Each row counts the failures among those seven seeds and one more. A change of the code changes a seed's run, so differences of one mean little.

| Change | Failed of 8 |
|---|---|
| A full journal refused an event entry, but stored every mark behind it. Such marks cannot commit, and no truncation frees them. They are now refused too | 7 |
| The writer repeats refused entries as soon as credit returns, instead of after its backoff of up to 2 s. Measured together with the next row | |
| **The budget counted each log's stored state,** about 8 KB of retry digests. For 43 logs that alone exceeded the budget, so the journal never regained credit, even without any entry. The budget now omits it; the disk's reserve still applies | 4 |
| Wrong guess: the truncation cycle is the limit. Checkpoints, reports and truncations every 200 ms (not kept) | 5 without the previous row, 3 with it |
| The scenario's budget grows with its producers (not kept) | 0, but 2 of all 100 |
| **The first writers took all that a truncation freed.** In one trace, three to five logs advanced by 700 operations each, while the member that every window waited for got six entries. For 10 s after the journal was full, each active log now gets an equal part | 2. With that budget, the backlog then waited for a worker that may have 128 rows pending |
| The original budget, and the scenario's producers divide the bursts of 5 | 0 |

## Why the scenario changed

With the first three fixes, one traced seed still offered about five times what its journals could pass. Its outputs are truncated only behind two consumers that commit at random, so each budget takes
seconds to pass, whatever the cluster does. The input continues while the test waits, so a fixed timeout cannot hold. An overloaded seed's bursts now total as many rows as in the other scenarios.
The budget, the rate of requests, the faults, the timeouts and the seeds are unchanged.

## Seed 74

Its 12 members advanced evenly, but by 7 operations a second while each offered 27, through a budget of 196 KB. The guess was that the truncation cycle is the limit. It is the smaller of two causes.
Each truncation rewrites the state of every log, 300 KB in all. That garbage counted toward the budget, and compaction began only once the credit was gone. So each log kept to its share of the reserve, which is six entries.

| Change | Seed 74's wait for the last outcome, of 60 s |
|---|---|
| A shard checkpoints early whenever a server is full, and not only when its own input has stopped | Timeout |
| The budget omits twice the state (not kept, because entries could then exceed it) | 32 s; 18 s with the first row |
| The first row, and the budget omits garbage up to the size of the state | 31 s |

Compaction now also begins when the garbage exceeds the remaining headroom. Without that, `CreditPolicyTest` lost its credit with a journal that held about a tenth of its budget in entries.
Seed 44 of `--slow-nodes` had stopped failing before these changes, by the drift of its schedule, so it shows nothing about them.
