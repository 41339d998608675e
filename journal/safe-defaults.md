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

Resuming is safe only if nobody else has sent anything under the name since, or new lines would be dropped as retries.
The first rule compared the log's writer id with a stored one. Opening and storing are two commits, so a command that
was killed between them looked like a foreign writer. Announcing the id before opening would have left the same race
with a real foreign writer. The transaction that closes a log now records the last sequence number of the input's
session, and the input can be resumed while that number stands. Any number of sessions that save nothing are harmless.
A stream cannot be compared beforehand, so after an interruption it is refused.

## Repeating a file with many late lines

A log remembers 256 runs of refusals, so a repeated command could not tell a late line from one saved before the seal.

| Option | Why not, or why |
|---|---|
| Remember every refusal | The state is copied at each roll, and would grow with the file |
| Skip the lines that were sent before | Reports late lines as saved when the first command's rejection file is lost |
| Store every mark of `--max-lateness` | Ten Raft commits a second, and a record that grows with the file |
| Make the outcome a function of the file (kept) | Files are sealed at fixed line numbers instead of by a timer. Each attempt stores the marks that it started with and its lateness, from which a repetition computes every outcome |

The stored marks of one name are limited to 65,536 key intervals, which `produce` alone reaches only after as many
interruptions. Beyond that, the oldest inputs get `OUTCOME_UNKNOWN` again.

## Kafka dead letters

Slices of 256 records would keep every refusal in the producer's memory, but each waits about 10 ms for its
acknowledgement, which is some 25,000 records/s for a partition. Remembering 4,096 runs always would enlarge the
state of every producer with a trickle of late events. The state now keeps all runs among the last 8,192 numbers,
which costs something only while refusals are dense, and the import sends slices of that span.

## `consume`

The empty output was a read before the pipeline had computed; pausing two workers makes it happen. A pipeline with
live producers never drains, and the first fix ended 2 s after every shard had read the earlier input, which missed
slow outputs and later stages. The exact rule needed three more facts in the status replies:

| Fact | Without it |
|---|---|
| The stored end of each log on two replicas | An acknowledged entry is missed while its commit notice is in flight; a 500 ms wait had covered that, also in `run` |
| The closable and the closed region | "A step is pending" may be true at every query while marks arrive |
| The input whose output a replica has committed | Its committed output may trail its input by any time |

A marker sent through the logs would also be exact, but a consumer may not write. Stages are not sorted: the client raises
the required ends until every shard covers them, which also handles cycles.

## Sinks

`retention` first used the leader's wall clock, so that a stopped cluster would not keep records beyond their time. One
leader with a clock in the future then deleted unread records. Keeping a record too long is the safe error, so records now
age by a replicated clock that only monotonic time advances. Storing it only with the 256 samples would stop it under
frequent leader changes; it is stored every second while a record is aging. A default retention for unread sinks was rejected, because it deletes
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

## Overflow in a derived window

Overflow sends a record to `errors`, but every derived window of a sent field had been made a check at ingest. That now
holds only for the timestamp of the seal. Acknowledging such an event would promise that it is reflected in its sealed
window, and it has none; a refusal tells the producer at once. Windows of any other timestamp fail like other expressions.

## Files as people save them

About 220 variants of an event file, a JSON Lines file, a lookup table and a pipeline file were read. No event was misread.
Lookup tables had a reader of their own, which refused semicolons, tabs and other spellings of the header, and did not check its
decoding; it now shares the header logic of input files, and refuses text that is not UTF-8. A `sep=` line, `inf` and a bare JSON `NaN` are accepted.
Titles above the header, grouped digits and decimal commas stay rejected by name, because each needs a guess. A table's
total row cannot be told from a key named `Total`.

A misspelled column of an optional field made every value null. Refusing every unknown column would refuse ordinary exports, so only a
near match of an absent field is refused. JSON keys are not checked: a producer that adds `user_ip` beside an optional `user_id` would have its events rejected.
