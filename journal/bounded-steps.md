# Closing a backlog in small steps

## Problem

A worker always admits what its next step needs, so a step bounds memory only if it is small. The leader split one kind of backlog, that of an
unreachable producer, into ten steps. A producer that was alive and did not seal for 30 s got one step, whose windows filled a heap of 256 MiB again at each restart.

## Options

| Option | Outcome |
|---|---|
| Bound a step by its entries | Not built. An entry has from one to thousands of events, and a resent one is the largest |
| Bound it by half a second of the leader's reports, and commit such steps without a pause | Enough for the producer that does not seal. It replaced the ten sampled times |
| The same after a power loss | **Wrong guess.** Producers resend half a minute within a few reports, so steps stayed large. Workers buffered up to 760 MB |
| Also report each mark with its offset and event count, and bound the events (chosen) | At most 252 MB at 2M events/s. That run had an idle machine and the other a loaded one |

The bound grows with the shard count, and applies only to twice as many events, so that no step of the steady state is divided.

A new leader knows no earlier mark. It divides the time before the first report evenly, with the same offsets for all those steps. The first of them
then needs every row, but rows can spill, and the state of their windows cannot.

## Memory without a step

Folds postpone later windows at an eighth of the heap. Thresholds that fire on arrival cannot, so at 5/16 such a shard stops reading ahead of its steps.
The limit is that high because stopping delays alerts until the next seal, which may be an hour away. It cannot deadlock: producers still reach their
marks, and a committed step is always read.
