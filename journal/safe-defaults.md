# Safe defaults

Each case gave a wrong result or a leak under default settings, and had only a note in the manual.

## Retries without a sequence number

| Option for `produce` | Why not, or why |
|---|---|
| Require `--first-sequence`, as the gateway now does | A program can keep a counter; a person who sends a second file should not have to |
| A state file beside the input | Lost with the container that was killed |
| A new log entry type | Changes the append path for one command |
| A hash of the first block | Two files with one prefix would lose lines |
| The paths and contents of the last 256 inputs, in the metadata (kept) | Two Raft commits and one more read of the input |

Resuming is safe only if nobody else has used the name since, or new lines would be dropped as retries. The record
therefore holds the log's writer id. A stream cannot be compared beforehand, so after an interruption it is refused.

## Kafka dead letters

Slices of 256 records would keep every refusal in the producer's memory, but each waits about 10 ms for its
acknowledgement, which is some 25,000 records/s for a partition. Remembering 4,096 runs always would enlarge the
state of every producer with a trickle of late events. The state now keeps all runs among the last 8,192 numbers,
which costs something only while refusals are dense, and the import sends slices of that span.

## `consume`

The empty output was a read before the pipeline had computed; pausing two workers makes it happen. A pipeline with
live producers never drains, and a replica does not report which input its committed output covers. That case
ends 2 s after every shard has read the earlier input, which is an estimate.

## Sinks

`retention` uses the wall clock. A clock that runs only under a leader would be immune to skew, but a stopped cluster
would keep records beyond their time. A default retention for unread sinks was rejected, because it deletes
output that nobody has seen.

## Producer names

Reclaiming names only at the limit would leave 65,536 offsets in every checkpoint and subscription. Logs are reused
once `explain` no longer needs them, and a retired name keeps only its sequence numbers. Ingest nodes report marks as
differences, so they must start again with each epoch, or a log's new owner would lose the marks that its predecessor had.

## A lost producer

Windows closed after 13.0 s with a timeout of 10 s. The guess was log recovery, but that already runs 3 s into the
silence. The stall depended on the rate: 10.9 s at 100,000 events/s, and 18.9 s at 600,000 on three saturated cores.
One step closed the whole backlog, and emitted nothing until all its rows were folded.

| `bench --time-scale 3600 --fault producer-loss`, 2M events/s, idle machine | Longest output stall |
|---|---|
| Before | 13.0 s |
| With speculative thresholds, which fold most rows on arrival | 12.2, 11.3, 11.0 s |
| Also closing the backlog in up to ten steps, oldest first (and a state table shared with the aggregate) | 10.0, 9.8, 10.1 s |

The stall counts from the window's last mark, which is up to 1 s after the kill. Splitting every large step was rejected: it
would add up to 1 s to the windows of producers that seal once an hour.
