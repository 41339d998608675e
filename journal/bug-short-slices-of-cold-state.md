# A stage with cold state waited for the device every few rows

**Symptom.** In `sealflow simulate --restarts --seeds 24`, a restarted worker was still catching up after 60 s. All three replicas of one sorted stage were about 10 s behind, and had fallen behind before any worker restarted.

**Wrong guess.** That was taken for an overload that the seed had chosen, and the scenario was relaxed to continue after 10 s. But the stage had only 180 rows a second, and simulated rows cost no CPU time.

**Cause.** A slice of a merge ended at the first block end of any run, so many small spilled runs gave slices of one to three rows. Each call of a step delivers one slice, and then waits for the prefetch of its keys.
An eviction follows each slice too, and wrote a run of a few keys, so the stage also paused for compactions. In the first 7 s, one replica waited 206 times for a prefetch and 445 times for a compaction, about 2.5 ms each.

| Option | Result |
|---|---|
| The prefetch queue lets a call deliver further slices, and evicts after 1,024 rows | Seed 24 passed. But `--slow-nodes --seeds 5000058` did not drain in time, with slices that bypass the queue, and the queue could have held 64 slices of long strings |
| **The merge takes further ranges until a slice has 1,024 rows or 64 KiB** | Chosen. It serves every reader of sorted rows. For 6,000 rows in ten steps, the waits for a read fell from 1,529 to 15 |

The scenario again requires all nodes to be live before each stop, and now also at the end.

**Tests.** `StoredStateTest.shortSlicesOfSpilledRowsShareTheReadsOfTheirColdState`, and seed 24 in `RestartSimulationTest`.
