# Several event loops in a client

## Problem

With 120 producers in one client, the acknowledgement's p99 was 28 ms, and 15 ms with four clients. One loop encoded all batches in turn before it sent any.
A batch interval of 2 ms gained nothing, because the client collected every call for 8 ms.

## Decisions

| Question | Chosen | Rejected by reasoning |
|---|---|---|
| Where producers run | The first eight on the client's loop, and the others on up to three more, each with its own connections | Further loops for every client: a command with one producer would open four times the connections |
| Where futures complete | On the client's loop, as documented | On the producer's loop: callbacks that share unsynchronized state would race |
| How long a batch waits for others | 1.5 ms, or half the commit latency | 8 ms: its caller has already chosen how long events wait |

## Measurements

`bench --warm-up 12 --duration 8`, the workload `main` at 2M events/s on an idle 32-core machine, one verified run each:

| Batch interval | Client | Acknowledgement p50, p99 in ms | Client cores | Server cores |
|---|---|---|---|---|
| 10 ms | Before | 12.7, 25.1 | 0.60 | 1.76 |
| 10 ms | Batches wait 1.5 ms | 13.0, 25.2 | 0.63 | 1.93 |
| 10 ms | And further loops | 10.6, 17.8 | 0.77 | 1.95 |
| 2 ms | Batches wait 1.5 ms | 7.5, 18.1 | 1.02 | 2.70 |
| 2 ms | And further loops | 4.5, 10.8 | 1.61 | 2.97 |

**The targets of 15 and 6 ms are missed.** The benchmark generates all events on the client's own loop, so the last producer's mark leaves 3 ms after it is due.
The ingest nodes take 0.87, 1.01 and 1.12 cores in the first three rows. Smaller messages and more group commits are the likely cause; single runs do not separate it from noise.
