# Group commits for periodic writers

## Problem

[Several loops in a client](client-loops.md) cut the acknowledgement's p99, but `main` then took more CPU than release 0.3.0. Three loops flushed their producers every 1.5 ms while batches arrived,
and each flush could become a group commit. The ingest nodes' sync threads woke 4,350 times a second, against 650 to 800 in that release.

## Decision

Both sides predict the next arrival of each periodic sender (`ArrivalForecast`). A group stays open only while another sender is due, and for at most 40% of a member's period.
A single writer, or one that awaits each outcome, is therefore hardly delayed.

| Option | Result at 2M events/s |
|---|---|
| Ingest nodes share an fsync, for up to 4 ms | Server cores 1.85 to 1.69, sync threads 0.18 to 0.11; one pair side by side on a busy machine. It includes the rarer merges below, and keeping the state after each uncommitted entry, so that a commit does not compute it again |
| A client flushes when no further batch is due, or after 1.5 ms | Not separated. With both, ingest nodes take 0.94-1.02 cores on an idle machine, and those of 0.3.0 0.87-1.24 |
| The same after up to 4 ms | Rejected: no less CPU, and a p99 of 23 ms instead of 21; one run each, the second on a disturbed host |
| Merging digests every 32 entries instead of every 1,024 events | Dropped without a measurement of its own: in a profile, copying the longer list for every entry took 0.02 cores |
| A restricted writer's confirmation joins the next group commit | Adopted, not separated. It delays that writer's readers by up to a batch interval |
| A fixed wait of 8 ms in the client, as in 0.3.0 | The fewest messages, and a p99 of 32-39 ms instead of 24-25 |

**Limit:** the prediction needs steady arrivals. At a load average of 80 the sync threads woke 2,290 times a second, and ingest nodes took 1.01 cores against the release's 0.72.

## What remains

| Target | Now | What separates them |
|---|---|---|
| Acknowledgement p99 of 15 ms | 21 ms on 16 vCPUs, 24-25 on 10 | An event waits up to 10 ms for its batch, and the benchmark's one thread then takes 3 ms to generate all batches. That leaves 2 ms. A batch is acknowledged 5 to 6 ms after it is sent (p50), and about 10 ms at the p99 |
| `--tls --producer-credentials` within 15% | 2.78 cores against 2.16 beside it, +29%; one run on a disturbed host | Ingest loops take 1.23 cores against 0.75. Of their profile, TLS is about 7%, hashing 6%, and comparing, confirming and encoding hashes 13% |

Not tried: a keyed hash instead of SHA-256, and one hash for all entries of a group commit.
