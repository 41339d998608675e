# Overload on small disks, on separate machines

## Question

Release 0.4.0 did not survive 14M events/s on nine servers with 8 GiB disks, one slow server and a cap on the disks' speed. The disks filled, three processes exited, a producer
ran out of memory, and the pipeline had not drained 230 s after the load. Each symptom has since been fixed with a small reproduction. Does the whole run now lose no process, and drain by itself with verified outputs?

One machine cannot answer that. Its processes share one disk and one page cache, so one server cannot be slow or full by itself, and no link has a backlog.
The smallest cluster with the same load for each server has three servers and a third of the rate. Release 0.4.0 runs first, to show that this size reproduces the failure.

## Runs

Each is a single run of `main`, at commit `078589da` unless it names the release. A server has eight cores, three ingest nodes and three workers, with `memory: 3GiB` and `disk_budget: 2GiB`.
Busy loops of a higher priority take half of one server's cores. From about second 85 to 115, every disk is capped at 55 MiB/s. The network is tunneled in software.

    OPTIONS="--rate 14000000 --producers 840 --merchants 2100000 --warm-up 40 --duration 130"

| | 0.4.0, three servers at 4.7M/s | Nine servers | Nine servers with smaller disks |
|---|---|---|---|
| Free space of a disk: at the start, and the least seen | 7.7 GiB, 1.3 GiB | 7.7 GiB, 2.1 GiB | 3.2 GiB, 1.1 GiB |
| Processes that ended | None | None | None |
| Producers that expired | 8 | None | None |
| Acknowledged | | 7.5M/s | 2.8M/s |
| Longest wait for an acknowledgement | 61 s | 67 s | 120 s, the producers' timeout. 161 sessions ended with `OUTCOME_UNKNOWN` and were opened again |
| Drained by itself; the load ends at second 170 | By second 270 | By second 330 | By second 315 |
| Events saved, and all outputs verified | 409M | 1,430M | 743M |

The guess that three servers would do was wrong: 0.4.0 survived there, and only lost producers. So the other two runs have the original size. 0.4.0 was not run again at that size.

The cluster now survives and drains. It does not slow its producers evenly: the journals fill, and then the producers that have sealed ahead wait until the slowest have caught up.
That is the rule that keeps space for the seals which free a journal, and it costs those producers a minute or two.
