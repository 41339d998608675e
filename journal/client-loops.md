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
