# Feeds: one evaluation for all readers, and what broke it

## Problem

120 producers send about 12,000 entries a second, of about 170 events each. Evaluating Pivara's
stateless components for each entry and each shard would work on batches of 20 rows.

## Decision

A serving node merges the new entries of all its logs into one batch, evaluates it once, and sends
each subscription one chunk with the offsets that it covers. Rows lose the identity of their log,
which only ordered stages need. Subscriptions at equal offsets of equal logs form a cohort.

## Wrong guess: fast failover is free

The first reader left a server after 160 ms of silence, or when another replica was one probe round
(240 ms) ahead, separately for each subscription and log. The assumption was that a needless switch
costs nothing. It destroys the sharing: each subscription ends up with its own set of logs, each set
is evaluated separately, the server gets slower, and more readers switch.

Pivara at 2M events/s on 18 one-core ingest machines: all were at 100% CPU, and the slowest had
written 21 MB of journal after 100 s. A profile of one showed 43% in feed evaluation and 14% in
probes, which read entries from disk to prove that they were available.

Four changes went in together, so their separate gains are not known:

| Change | Reason |
|---|---|
| Readers of rows leave a server only after 640 ms of silence or a stall, and probe only stalled logs | The other two replicas of the shard keep the output flowing |
| With a backlog, cohorts within 500 entries a log stop at common offsets | Cohorts meet only at the end of a log, which an overloaded server never reaches. In the simulator, ten readers 7 entries apart now cost under two evaluations |
| A writer retransmits only when the replica answers without progress | A timeout resent the whole window to a replica that was only slow |
| A producer's linger grows to half of its commit latency, up to 100 ms | Fewer messages when messages are what overloads the replica |

Afterwards 27 ingest machines acknowledged the full 2M events/s with a p99 of 117 ms. The machine
count changed as well, so this is not a controlled comparison.

## Left

With 272 shards on separate machines, an ingest node evaluated its rows about 50 times and its readers
applied no step. Merging cohorts under a backlog did not prevent that. A shuffle in two hops, or keeping
the encoded chunks of recent spans for readers that fall behind, has not been tried.
