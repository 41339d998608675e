# The simulation took a backlog on small journals for a stall

**Found by** five new seeds at commit 0851d90f, all with journals of 160 to 288 KiB, which one seed in ten has. The checks were wrong, not the cluster.

| Seeds | Wait | What the trace shows |
|---|---|---|
| `--groups` 8100020 | The producers' outcomes | 35 producers had up to 1,200 operations each to save, and saved about 8 a second each, without a pause |
| `--event-time` 8100072 | A new total | The second round of faults ended with a backlog of about 900 operations for each producer, who saved about 9 a second |
| `--archive` 8100077, 8100119, 8100146 | A new total | The archive's faults continued during the wait. An injected stall lasts 40 s, logs are not truncated meanwhile, and the journals fill within seconds |

**Fix.** With small journals, the timeout of these two waits applies to each 500 operations of the backlog that exists at their start, as it already did in the poison scenario. The backlog is finite, so the wait is too.
If such a run has no total after 60 s of archive faults, the archive is healed, and the total is then required. Runs with ample journals keep the single timeout, also under archive faults. No seed that passed changes.

**Cost.** With small journals, the simulation no longer reports a throughput that is low but above 500 operations a minute, nor a stall that ends with the archive's faults.
