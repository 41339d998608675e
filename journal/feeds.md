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

## Readers that lag

With 272 shards on separate machines, an ingest node evaluated its rows about 50 times and its readers
applied no step. Every cohort had an equal turn, cohorts more than 500 entries apart never merged, and
under a backlog each span of 8,192 rows went out as 272 frames of 30 rows.

| Option | Outcome |
|---|---|
| Retain the encoded chunks of recent spans, or queue them for readers without credit | Not built. The credit window already is that buffer: 4 MiB of one shard's rows are 48 s of an ingest node's input at 60 shards and 500,000 rows/s. Readers do not fall apart for lack of credit, but because they open streams at different offsets |
| Spans at fixed offsets of single logs, with a cache | Not built. It shares work only among readers within the cache's reach, and needs a second path for current readers |
| Serve from the rear, among streams with equal sets of logs (`b2fa924`) | Pivara at 600,000 events/s on 60 machines: outputs were 6.8 s late after a zone healed, against 30 s. After a power loss of all machines they were **212 s** late, and each ingest node evaluated 160 to 940 million rows for a backlog of a few million |
| The same, decided for each log (kept) | 40 readers with random logs and offsets cost under three evaluations in the simulator. At 2M events/s, with a faster engine, the first outputs after such a power loss were up to 97 s late and the last windows 232 s. Ingest nodes evaluated 99 to 335 million rows and were nearly idle while the workers caught up. That is still many times the backlog; see [catching up](catching-up.md) |

**Wrong guess: readers of one zone have the same logs on a server.** They do at the head. A reader that
replays a backlog passes each log's segment boundaries at its own time, so no two had the same set.

The stream with the smallest lag goes first and waits for those with up to twice its lag. Serving strictly
from the rear would evaluate once, but lets one reader that is minutes behind stop all others.

Frames are separate from spans: a pass queues its chunks, and each reader gets one frame in a period. The
server announces the period. Readers used to poll at their own rate, which gave a server with 272 readers
up to 3,400 polls a second, and a consumer's timeout of 160 ms was shorter than that server's period. A period of 1 ms for
each reader still saturated one-core machines at 201 readers, so it is 2 ms.

An ordered shard used to decode every server's chunks in order of arrival, and to subscribe again when
its buffer was full, discarding a window on each server. It now pulls from the server that has its next entry.
The gain of that change was not measured by itself.

**Appends starved the feed.** At 1M events/s on each of 60 one-core ingest machines, the slower quarter
acknowledged everything and served rows up to a minute late: a pass got 1 ms between reads of the sockets,
however long those took. Every zone had such a machine, so no step was applied, the workers buffered
2 GB each, and the journals grew instead of being recycled. A slice now lasts as long as the pause before it.
The next run sustained 20M events/s, but on 90 ingest machines, so the gain of this change by itself is not known.

**Starting from a peer's checkpoint** needed no new rule. Input is truncated behind the two furthest
checkpoints, so a replica that is more than a checkpoint interval behind already copies one. That was wrong; see [state-transfer.md](state-transfer.md).

## Left

With 170 shards on 575 machines at 5M events/s, an ingest node evaluated 1.04 times its share of the rows,
the loss of ten machines included. A server's period grows with its readers, so 333 shards would wait
660 ms for their rows. A shuffle in two hops would avoid that, and has not been tried.
