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

## Open

Of all 100 seeds, seed 74 still exceeds the timeout. Its 12 members now advance evenly, but by 7 operations a second while each offers 27, through a budget of 196 KB.
A shorter truncation cycle while a journal is full is the remaining remedy; it helped in the experiment above, and is not built.
