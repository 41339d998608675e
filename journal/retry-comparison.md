# Telling a retry from another event under the same number

A client that numbered from 0 again had its new events counted as duplicates, and lost them without a message.
The producer's state held only the last sequence number, the refusals and the gaps.

| Option | Outcome |
|---|---|
| Keep recent events in the gateway's session | Not built. A session ends after 60 s, a second gateway has another, and each `produce` is a new one |
| Read the original from the log | Not built. Truncation deletes it at the next checkpoint, and retaining a tail would count against the journal's shares |
| Let replicas hash the entries | Not built. They do not decode entries today, and there are three of them |
| Store checksums in the controllers | Not built. It is one Raft commit for each HTTP request |
| The client hashes, and logs prefix sums at each flush | Chosen |

A hash for each of the last N events misses a long repeated file with one changed line, and a restart from 0 after a long
history. Prefix sums cover both: dropping a point merges two ranges without losing their content, so the state keeps ranges that are
short at both ends and grow towards the middle. The price is that a difference is located only to its range.

The low half of each sum counts events. Without it, a retry that omits some events of a range, as after Kafka's compaction,
would be a false conflict. A crash can commit events and lose their digests; the next session gives that range a count that no retry can have.

The comparison also closed a hole in the Kafka import. Leader epochs detect a truncation below the committed offset, but
not one between that offset and the last saved record, whose replacements were dropped as retries.

## Cost

In a one-thread loop over batches of 167 events with ten fields and 120 producers, on a busy machine, the digests took 20 to 39 ns an
event in the client, about as much as encoding the batch (27 to 41 ns). Hashing was half of it, and collecting the points the other half.
One multiplication for each value instead of two changed nothing (29 to 31 ns against 29 to 37), and was dropped. Servers hash nothing.

The first version kept 2,048 exact points and ranges of a 32nd, about 12 KB for a producer. The metadata holds that state for every closed or
rolled log and sends it to every node, so both were halved. For the same reason a session that never flushes logs only its first 16 points,
and not all of them every few seconds.

The digests first cut `sendBatch` from 12.9M to 9.3M events/s, probably because the client's event loop computed them, so the caller's thread now hashes a batch. The gateway's flush
after each request counted as a second call, which made the client linger: a `POST` of one event took 8.4 ms instead of 4.9 (one run each). A flush no longer counts.
