# Shard counts, shuffles and narrow logs

All figures are from a 32-core machine with a load average of 30 to 100, so runs of one configuration differ by up to 30%.

## Shards for each stage

Pivara has 34 stages, and 28 get almost no rows. The planner knows no rates, so the options were estimates:

| Option | Result |
|---|---|
| Textbook selectivities for filters | Rejected. `status = 'approved'` would count as a tenth, and the busiest stages would get one shard |
| One shard behind every summary | Rejected. Groups by card and minute summarize little, and one shard would cap a cluster of 170 |
| A sixteenth behind a summary or a minor source, and `--stage-shards` (chosen) | 14 more of Pivara's stages had one shard at up to 16 shards. Those behind selective filters keep all. Aggregates were later [taken out of the rule](fused-logic.md#result-on-real-processes) |
| Measured rates at a replacement | Not built. It needs rows per stage in the shard reports |

`bench --workload pivara --rate 100000 --workers 9 --warm-up 20 --duration 25`, seeds 2 to 4, all verified. The low rate shows the fixed cost. The
client does the same work in each run, so the ratio to its CPU time removes some of the machine's noise.

| Stages with one shard | Server cores | Server per client CPU |
|---|---|---|
| Only those without a key | 3.61, 3.14, 3.92 | 11.2, 12.2, 10.4 |
| By the rule | 3.56, 3.03, 3.96 | 10.2, 10.5, 10.0 |
| By the rule, and 14 more by `shards.NAME=1` | 2.89, 4.02, 4.15 | 10.8, 9.4, 10.6 |

The gain is at most a tenth of the fixed cost, and the cores alone do not show it. **Wrong guess:** that idle shards are most of that cost. In a profile of the
same load, the optimizing compilers of nine workers took 1.4 cores after 30 s and 0.4 after 90 s, and the workers' event loops 1.2 to 1.5, of which polls were a
tenth. The rest is flat. The fixed cost follows the number of processes.

## One shuffle per key

Merchants have three full-rate feeds. `EngineBenchmark pivara 12 shards=3`, with the two `seal` stages fused, side by side with the plan as it is:

| ns per event | Apart | Fused |
|---|---|---|
| Their feeds | 45, 48, 37 | 35, 38, 33 |
| Everything | 816, 908, 707 | 782, 872, 701 |

That is 1 to 4%, and a fused stage delays fast holds at the close of an hour by 0.3 to 0.7 s ([the close](window-close.md)), so they stay apart. The third
feed, of the monotone alerts, costs 14 to 19 ns. Sharing it would need a stage with two modes, or shards that read one feed at two offsets, for at most 2%. Not built.
The estimate of 280 ns was mostly the tables, not the shuffles.

## Narrow logs

A log between stages now has only the fields that feeds need: 3 of 23 for `uncaptured_purchases`. A replacement starts new logs, so this restricts no later change.
Its gain was not measured by itself. Pruning the state of a join in the same way was rejected: a new sink or reader of the join would then find stored rows without its fields, and be refused.

## The close of an hour is still slower

After the readers of an aggregate got all their shards back (`91d5869a`), three alternating runs on an idle machine gave a seal-to-delivery p99 of
2.9, 3.7 and 2.9 s at the close of an hour and a day, against 1.9, 1.8 and 1.7 s for `c5113af`. So that rule was not the cause, or not the only one.
