# Open: simulated clusters with small journals miss the 60 s for progress

**Found by** five new seeds at commit 0851d90f, all with journals of 160 to 288 KiB, which one seed in ten has. None of them stops for good.

| Seeds | Wait | What the trace shows |
|---|---|---|
| `--groups` 8100020 | The producers' outcomes | 35 producers had up to 1,200 operations each to save, and saved about 8 a second each, without a pause |
| `--event-time` 8100072 | A new total | The second round of faults ended with a backlog of about 900 operations for each producer, who saved about 9 a second |
| `--archive` 8100077, 8100119, 8100146 | A new total | The archive's faults continued during the wait. An injected stall lasts 40 s, logs are not truncated meanwhile, and the journals fill within seconds |

**Rejected attempt.** Commit dd3e12e0 applied the timeout to each 500 operations of the backlog, and healed the archive after 60 s without a total. It was reverted, because it made the limit more lenient.
With it, 8100077 and 8100146 passed, and the other three passed the wait at which they had failed.

**Left to try.** Progress is promised only once faults end, so the scenario could end the archive's faults, including stalled requests, before the wait. The cause of the low throughput is not established.
In 8100072, a stage whose sink held a quarter to a third of the journals lagged behind all others.

**Reproduction.** `sealflow simulate` with these seeds at commit 0851d90f. There is no directed test.
