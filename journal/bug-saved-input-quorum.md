# `consume` asked the wrong replicas for the end of its input

Cases: `consume-omits-saved-events-after-disk-loss`, `consume-fails-with-one-unreachable-node`. Found by an independent,
model-run history check and test of the clients.

## Symptom

With one ingest replica down and one on an empty disk, `consume` printed nothing and exited with 0. With one node
unreachable for the client alone, or at a round trip of 600 ms, it exited with 3 after printing everything.

## Cause

`SavedInputCheck` trusted any two replicas, restarted ones too, and also demanded an answer from every live node.
Answers after 500 ms were dropped.

## Fix

It uses the rule of a log recovery: all voters of the open segment but one, none of them restarted or shortened, or else
all voters. The timeout of a round grows by the measured delay of the slowest node's last answer.

## Alternatives

A larger fixed timeout would slow every round in which a node is unreachable.

## Cost

The cluster status carries each open segment. While a dead producer's log cannot be recovered, `consume` exits with 3.

## Test

`SavedInputTest`.
