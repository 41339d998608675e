# Acknowledgement stalls when an ingest node is killed

**Problem.** `bench --time-scale 3600 --fault ingest-kill` stalled acknowledgements for 46 and 54 ms; the limit is 50.

**The kill costs nothing; the return does.** `ack_stall_ms_by_second` puts every long stall 4 to 6 s after the kill, when
the node is back. Three things happen then, while each acknowledgement needs both survivors:

| Cause | Evidence | Change |
|---|---|---|
| A survivor collects garbage | Young pauses of 15 to 35 ms, with page faults as the old generation grows | Index and cache without objects ([append-speed](append-speed.md)): 2 to 3 ms |
| Every writer rolls, and commits nothing meanwhile | 17 to 28 ms for the controllers' answer, the most for the first rolls, and also on tmpfs | A roll starts when all entries are committed, or else at the next tick |
| The node fetches 150 MB at full speed | The longest stalls fall in that second | A peer serves one fetch in an iteration; entries that no writer waits for are copied at 40 MiB/s |

Longest stall in ms on idle 32-core machines, one figure for each run. Rows are comparable only on one machine.

| Machine | Variant | Kills | Pauses |
|---|---|---|---|
| 1 | Before | 112, 81, 102 | 36, 44, 41 |
| 1 | Short collections, one fetch in an iteration | 97, 145, 96 | 21, 44, 27 |
| 2 | The same | 55, 56; 37 on tmpfs | |
| 2 | And 16 fetches in 100 ms | 43, 34; 40 on tmpfs | |

Serving one fetch at a time was expected to suffice, and did not help on machine 1. Why that machine stalled twice as
long is not known; tracing on machine 2 showed no slow fsync. The later start of a roll was not measured by itself.

A test of the rate limit showed that a restarted node also fetches for segments that have not rolled yet, so the limit
covers those too. With all changes, on six cores of a machine with a load average of 45, five kills and wipes in one run
stalled for 82, 34, 25, 24 and 23 ms. The first return is always the slowest, probably because its code has never run.

**Not built: a roll without a pause.** A writer could keep committing on the two replicas that both segments share.
The controllers would have to promise to keep them, accept a roll below an offset that a step has covered, and a
replica would have to carry the loss of a corrupt entry into the new segment. That would remove 20 ms.
