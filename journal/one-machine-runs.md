# Runs on one machine

The raw runs behind [the published results](../docs/benchmarks.md#results-on-one-machine), in the order
in which they ran. Each group had a fresh, otherwise idle virtual machine with 32 AMD EPYC vCPUs. The command is
`bin/sealflow bench OPTIONS --warm-up W --duration D --seed SEED`. All runs with figures were verified.
Cores are controllers / ingest / workers / clients. Latencies are in ms.
`PIVARA` is `--workload pivara --event-start 2026-01-01T23:59:30Z`.

| Commit | Seed | W, D | Options | Sustained | Cores | Ack p50 / p99 / p99.9 | Output p50 / p99 |
|---|---|---|---|---|---|---|---|
| dd5c3f6 | 7100 | 12, 50 | `--time-scale 3600 --fault ingest-kill,ingest-pause,worker-kill,worker-pause,controller-kill,producer-restart` | yes | 0.20 / 1.19 / 1.76 / 0.62 | 14.8 / 27.2 / 45.3 | 126 / 3,478 |
| dd5c3f6 | 7101 | 10, 48 | `--time-scale 3600 --fault producer-loss,producer-pause,power-loss` | no | 0.28 / 1.45 / 2.42 / 0.69 | 14.7 / 6,599 / 7,520 | 6,734 / 13,165 |
| dd5c3f6 | 7102 | 10, 18 | `--workload sequence --fault sequencer-kill,sequencer-pause` | yes | 0.12 / 2.05 / 1.50 / 0.77 | 15.1 / 42.8 / 68.2 | 78 / 520 |
| dd5c3f6 | 7103 | 20, 20 | `--seal-interval 10s --workers 12` | yes | 0.06 / 0.97 / 2.55 / 0.53 | 12.4 / 25.6 / 54.8 | 813 / 976 |
| dd5c3f6 | 7104 | 15, 15 | `--hot-merchant-share 0.5 --tls` | yes | 0.11 / 0.96 / 1.24 / 0.62 | 13.0 / 24.2 / 35.6 | 155 / 199 |
| dd5c3f6 | 7105 | 20, 20 | `PIVARA --ingest-nodes 6 --workers 12` | no | 0.29 / 6.32 / 12.76 / 0.78 | 28.6 / 108 / 162 | 18,481 / 22,086 |
| 5e5aa1a | 7200 | 20, 20 | `--rate 20000000 --ingest-nodes 9 --workers 6` | no report in 100 s | | | |
| 5e5aa1a | 7201 | 20, 20 | `--rate 32000000 --ingest-nodes 12 --workers 9` | no report in 100 s | | | |
| 5e5aa1a | 7202 | 14, 14 | `--workload sequence --rate 5000000 --ingest-nodes 6` | no | 0.06 / 4.34 / 2.62 / 1.25 | 15.5 / 28.0 / 38.9 | 4,321 / 5,661 |
| 5e5aa1a | 7203 | 20, 20 | `PIVARA --ingest-nodes 9 --workers 21` | yes | 0.20 / 5.39 / 19.78 / 0.80 | 46.9 / 329 / 416 | 1,067 / 2,171 |
| 5e5aa1a | 7204 | 20, 20 | `PIVARA --rate 300000 --ingest-nodes 6 --coordination global_order` | yes | 0.09 / 1.37 / 2.47 / 0.39 | 10.0 / 22.0 / 110 | 1,378 / 2,996 |
| 5e5aa1a | 7205 | 20, 20 | | yes | 0.09 / 0.79 / 1.10 / 0.47 | 12.0 / 21.9 / 30.8 | 133 / 155 |
| dfa0657 | 7300 | 15, 20 | `--rate 10000000 --ingest-nodes 9 --workers 9` | no | 0.14 / 6.64 / 8.80 / 2.56 | 17.4 / 2,236 / 2,361 | 5,759 / 8,774 |
| dfa0657 | 7301 | 15, 20 | `--rate 8000000 --ingest-nodes 9 --workers 9` | yes | 0.11 / 3.24 / 5.61 / 1.44 | 13.4 / 25.4 / 41.2 | 158 / 191 |
| dfa0657 | 7302 | 15, 20 | `--rate 12000000 --ingest-nodes 9 --workers 9` | no | 0.13 / 5.21 / 8.68 / 2.19 | 16.1 / 34.2 / 50.8 | 319 / 12,321 |
| dfa0657 | 7303 | 14, 14 | `--workload sequence --rate 5000000 --ingest-nodes 6` | yes | 0.05 / 1.60 / 0.95 / 1.00 | 11.7 / 18.5 / 24.0 | 54 / 73 |
| dfa0657 | 7304 | 20, 20 | `PIVARA --rate 450000 --ingest-nodes 6 --coordination global_order` | no | 0.09 / 2.12 / 3.27 / 0.45 | 11.9 / 117 / 184 | 4,629 / 6,443 |
| 4c0eff0 | 7400 | 20, 20 | | yes | 0.10 / 0.81 / 1.18 / 0.49 | 12.2 / 21.7 / 30.3 | 140 / 182 |
| b59324e | 7402 | 20, 20 | | yes | 0.21 / 1.05 / 1.91 / 0.68 | 15.3 / 31.2 / 40.9 | 191 / 226 |
| 4c0eff0 | 7403 | 20, 20 | | yes | 0.10 / 0.85 / 1.22 / 0.52 | 12.6 / 24.4 / 30.8 | 163 / 217 |
| b59324e | 7405 | 20, 20 | | yes | 0.20 / 1.06 / 1.90 / 0.65 | 14.3 / 29.0 / 43.0 | 221 / 264 |
| 4c0eff0 | 7406 | 20, 20 | | yes | 0.10 / 0.82 / 1.22 / 0.53 | 12.5 / 23.0 / 32.7 | 146 / 249 |
| b59324e | 7408 | 20, 20 | | yes | 0.21 / 1.11 / 1.92 / 0.67 | 15.1 / 28.2 / 42.0 | 196 / 315 |
| 4c0eff0 | 7409 | 20, 20 | `--rate 12000000 --ingest-nodes 9 --workers 15` | no | 0.18 / 9.02 / 14.17 / 3.06 | 34.7 / 1,308 / 1,416 | 4,575 / 9,626 |
| 94f3540 | 7500 | 10, 18 | `--time-scale 3600 --fault ingest-kill,ingest-pause` | yes | 0.14 / 1.49 / 1.61 / 0.60 | 14.4 / 35.6 / 48.4 | 121 / 458 |
| 94f3540 | 7501 | 8, 17 | `--time-scale 3600 --fault producer-loss` | no | 0.07 / 1.16 / 1.81 / 0.55 | 13.4 / 28.0 / 57.6 | 5,268 / 13,025 |
| 94f3540 | 7502 | 8, 17 | `--time-scale 3600 --fault power-loss` | no | 0.68 / 2.10 / 2.74 / 0.87 | 22.3 / 6,406 / 6,804 | 5,689 / 12,976 |

## Kafka and Flink

With fsync, 20 s of warm-up and 20 s measured; all runs were verified and sustained. The 2M runs followed
seeds 7400, 7403 and 7406. The generator drew log-normal amounts (median 2,500, sigma 1.2, 2% refunds) from
a table of 65,536, with 20M cards and 8% declines. The hold threshold was 1,200,000 cents at 2M and
3,000,000 at 5M. The 5M run had 12 partitions and clients, a 20 ms linger and a parallelism of 6.

| Rate | Cores: brokers / Flink / producers | Events per server CPU-second | Ack p50 / p99 / p99.9 | Output p50 / p99 |
|---|---|---|---|---|
| 5M | 5.13 / 3.78 / 4.94 | 559,226 | 66.9 / 182 / 213 | 1,032 / 1,297 |
| 2M | 3.02 / 1.95 / 2.17 | 403,314 | 62.9 / 184 / 231 | 1,084 / 1,270 |
| 2M | 2.59 / 1.90 / 2.00 | 446,743 | 24.9 / 91.8 / 111 | 801 / 885 |
| 2M | 2.64 / 1.87 / 2.13 | 444,688 | 30.6 / 92.6 / 105 | 511 / 600 |

## Observations

- Above 8M events/s, the busiest node uses a full core. The shard of merchant 1 is the likely limit, but
  this was not profiled. Five shards instead of three did not help at 12M.
- In seed 7101, outputs were still 5 s behind after the power loss when the producer was lost. That
  did not cause the 13 s stall: the producer loss alone (seed 7501) gave the same.
- `sequence` at 5M fell from 7.0 to 2.6 cores between 5e5aa1a and dfa0657. That range includes ed6064f,
  which ships only the columns that a sequence's readers use.
- The search for the highest rate began at 20M, far above the limit. Those runs gave no figures.

## The second series

The same kind of machine; † marks one that other jobs shared. W, D is 20, 20 unless given. Every run was verified. Hourly marks ran on a
machine that had just finished the test suite. The peer had the distributions above.

| Commit | Seeds | Options | Server cores | Ack p99 | Output p99 |
|---|---|---|---|---|---|
| 3788327 | 8201, 8203, 8205 | D 40 | 1.174, 1.148, 1.107 | 17.8, 17.7, 17.2 | 133, 150, 156 |
| b59324e | 8200, 8202, 8204 | D 40 | 3.189, 3.097, 2.815 | 33.8, 30.0, 27.0 | 282, 283, 260 |
| Peer | after each run of 3788327 | D 40 | 4.12, 3.94, 4.13 | 98, 86, 98 | 608, 904, 1,320 |
| Peer | | 6M; 7M; 9M | 9.1; 8.0; 10.3 | 159; 8,446; 15,540 | 1,204; 9,462; 15,843 |
| 047fa5c | 1 | 20M on 6 + 12 nodes; 28M on 9 + 15; untouched memory | 15.7; 22.7 | 9,839; 2,008 | 28,787; 29,032 |
| 3e35fcc | 1 | 20M on 9 + 12 nodes; 28M on 12 + 15 | 9.7; 15.7 | 27; 181 | 191; 441 |
| 3788327 | 8501, 8503, 8505 | `--rate 24000000` | 13.2, 12.3, 12.2 | 94, 69, 47 | 233, 203, 231 |
| 3788327 | 8401, 8403, 8405 | `--rate 28000000` | 14.1, 17.5, 13.5 | 104, 285, 112 | 360, 8,561, 336 |
| 3788327 | 8400, 8402, 8404 | `--hot-merchant-share 0.5` | 1.29, 1.21, 1.13 | 18.8, 18.5, 18.4 | 181, 165, 158 |
| 3788327 | 8311 to 8313 † | The same | 1.48, 1.29, 1.65 | 18.7, 49.0, 29.6 | 136, 224, 253 |
| 3788327 | 8341 to 8343 | `--seal-interval 10s` | 3.27, 3.50, 3.93 | 19.1, 23.8, 27.0 | 725, 688, 942 |
| 3788327 | 8321 to 8323 † | `--workload sequence --rate 5000000`, 14, 14 | 2.37, 2.35, 2.10 | 18.6, 20.1, 17.7 | 95, 97, 103 |
| 918ef93 | 8101 | `--workload pivara`, D 350 | 7.78 | 27.3 | 1,270 |
| 3788327 | 8333 | `PIVARA --rate 3000000` | 23.0 | 55 | 28,181 |
| 3788327 | 8332; 8331 † | `PIVARA --coordination global_order --workers 3`, 500,000; 800,000 | 5.3; 4.9 | 34; 25 | 18,661; 24,822 |
| 3e35fcc | 8030 † | D 1,800, `--setting memory=2GiB` | 0.934 | 19.6 | 173 |

The faults had the seeds 8102 and 8306 (idle) and 8301 to 8304 (†). In the 28M run that fell behind, the processors waited 120 s
for their host, against 47 and 10 s in the others. The peer's generator took more CPU than its servers at 7M and 9M, so
its limit may be partly the generator's.

## The third series

Commit `8b77af4` on idle machines of the same kind. The first four rows alternated on one machine without AVX-512, with D 40.

| Seeds | Options | Server cores | Ack p99 | Output p99 |
|---|---|---|---|---|
| 9301, 9303, 9305 | | 1.106, 1.082, 1.066 | 18.5, 19.6, 18.4 | 215, 226, 176 |
| Peer | | 4.22, 4.18, 3.78 | 102, 96, 79 | 918, 770, 529 |
| 9300, 9302, 9304 | `b59324e` | 2.899, 2.953, 2.872 | 28.6, 32.6, 27.4 | 291, 294, 269 |
| 9310, 9312, 9314 | `--batch-interval 13ms`, which gains nothing measurable | 1.085, 1.039, 1.102 | 22.5, 22.3, 23.0 | 199, 191, 178 |
| 9400, 9402, 9404 | `--rate 28000000`; the processors waited 38, 96 and 4 s for their host | 23.1, 21.1, 14.6 | 585, 2,460, 89 | 9,011, 14,500, 354 |
| Peer | 7M offered; 6.4M, 5.6M and 5.5M acknowledged | 9.4, 8.2, 8.5 | 2,642, 4,780, 6,631 | 4,045, 5,472, 6,873 |
| 9410, 9412, 9414 | `--rate 24000000` | 12.8, 11.9, 12.4 | 113, 46, 51 | 350, 279, 258 |
| Peer | 6M offered; 5.6M, 5.7M and 6.0M acknowledged | 8.4, 8.6, 8.8 | 2,208, 2,404, 114 | 4,514, 5,349, 777 |
| 9500, 9502, 9504 | `--seal-interval 10s` | 2.23, 2.39, 2.30 | 22.9, 23.5, 20.9 | 605, 560, 527 |
| 9510, 9512, 9514 | `--hot-merchant-share 0.5` | 1.24, 1.31, 1.20 | 19.3, 19.8, 19.2 | 228, 278, 196 |
| 9520, 9522, 9524 | `--workload sequence --rate 5000000`, W 10, D 15 | 2.49, 2.26, 2.38 | 19.1, 18.8, 20.9 | 163, 158, 159 |
| 9601 † | D 1,800, on four cores at a load average of 45 | 1.25 | 29.6 | 347 |

The faults had the seeds 9700 to 9705. The main job's output p99 was 133 to 156 ms in the second series. The longer feed period explains 20 ms of the rise; the rest was not traced.

### Pivara is worse than in the second series

| Seed | Options | Machine | Server cores | Ack p99 | Hold p99 | Result |
|---|---|---|---|---|---|---|
| 9801, 9802 | | A | | | | 124 s and over 130 s of backlog after the load; stopped by a timeout before verification ended |
| 9804 | `--workers 12` | A | 10.5 | 40 | 1,684 | Sustained |
| 9801 | | B, whose processors waited 258 s for their host | 9.0 | 103 | 3,666 | Sustained |
| 903 | 160 s of load, at `0620883` | C | 8.7 | 40 | 1,710 | Sustained |

`918ef93` took 7.8 cores, with a hold p99 of 1.56 s (one run, on yet another machine). The two commits were not alternated, so the cause is not established. The suspect is
the separate stage for fast holds, which added 16% to the feeds' bytes and a second sort. While seed 9802 was catching up, five of the nine workers and all ingest nodes had
averaged over 80% of a core. A worker spent 63% of its time in `SortedRows.nextSlice`, and an ingest node 85% in feeds, so a backlog makes both more expensive.

## After the redesign

Commit `36f4750d`, release 0.1.0 and the peer in turn, with W 20 and D 30. The fault audit ran beside them, and the machine as a whole averaged 4 to 18 busy cores.

| Seed | Build | Server cores: controllers, ingest, workers | Client cores | Ack p99 | Output p99 |
|---|---|---|---|---|---|
| 7301 | `36f4750d` | 1.676: 0.110, 0.786, 0.780 | 0.683 | 24.4 | 177 |
| 7302 | `36f4750d` | 1.624: 0.104, 0.765, 0.755 | 0.649 | 20.4 | 253 |
| 7303 | `36f4750d` | 1.669: 0.109, 0.790, 0.769 | 0.686 | 23.5 | 195 |
| 7301 | 0.1.0 | 1.468: 0.081, 0.714, 0.673 | 0.564 | 18.0 | 150 |
| 7302 | 0.1.0 | 1.547: 0.083, 0.738, 0.725 | 0.579 | 18.1 | 224 |
| 7303 | 0.1.0 | 1.542: 0.080, 0.741, 0.720 | 0.552 | 18.1 | 190 |
| | Peer | 5.76, 5.37, 5.83 | 2.73, 2.41, 2.84 | 171, 128, 257 | 1,471, 926, 934 |

The release was 3.9, 3.5 and 3.8 times as efficient as the peer, and `36f4750d` 3.4, 3.3 and 3.5 times.

One run each on an idle machine, with the sources of `2ca6fa75` against the release. The first four pairs ran side by side, two pairs at a time.

| Options | Server cores | Ack p99 | Output p99 |
|---|---|---|---|
| D 30 | 1.25, 1.15 | 24.0, 22.0 | 202, 161 |
| `--workload sequence --rate 5000000` | 2.10, 1.99 | 23.9, 23.3 | 153, 178 |
| `--hot-merchant-share 0.5`, on partly untouched memory | 1.40, 1.33 | 47, 38 | 309, 258 |
| `--seal-interval 10s`, on partly untouched memory | 3.53, 3.27 | 92, 61 | 797, 667 |
| `--rate 24000000` | 13.8, 12.2 | 58, 45 | 377, 268 |

The other loads of `36f4750d` had the seeds 7311 to 7314, with the audit beside them and 15 to 25 busy cores in all. At 24M events/s, the nodes held 33 GiB and
fell 6.7 s behind. That was not repeated on an idle machine, so a regression after `2ca6fa75` is not ruled out. 28M was not run.

### Interfaces after the redesign

One run each on an idle machine, seed 45.

| Interface | 0.1.0 | `2ca6fa75` |
|---|---|---|
| `run`: 1,000 CSV rows; 20M; 10M JSON lines, s | 2.8; 7.3; 7.0 | 3.5; 7.8; 7.1 |
| `produce`: 1,000; 20M rows, s | 1.18; 4.5 | 1.45; 4.6 |
| `consume`: 1,000; 20M; 10M with cursors, s | 1.16; 4.7; 4.5 | 1.43; 4.8; 5.5 |
| `send` awaited; `send`; `sendBatch`, per second | 425; 5.6M; 12.9M | 595; 3.9M; 9.3M |
| `POST` of 1; 1,000; 80,000 events, ms | 4.9; 8.1; 156 | 8.4; 9.5; 157 |
| `analyze`; `demo`, s | 0.60; 10.2 | 0.86; 12.2 |

The [start-up](node-start-up.md#signed-jars-in-the-cache-again) was then repaired, and [three changes](retry-comparison.md#cost) aimed at `send`, `sendBatch` and `POST`.
Those three are **not shown to work**: every later run was on a busy machine, where the rows stayed below the release's.
