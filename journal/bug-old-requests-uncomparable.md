# Unchanged retries of old requests, and long replays, got `OUTCOME_UNKNOWN`

The project's audit found the first (check `retries`), and an independent, model-run test of the clients the second
(`long-replay-exceeds-producer-buffer`). Both came from [no longer counting an uncompared retry as saved](bug-uncompared-retries.md).

## Which retries failed

The audit repeats a random earlier batch about once a second. With seed 2701, upgraded from `b34eadf1` after a crash, 4,501 of 13,872
retried events got `OUTCOME_UNKNOWN`:

| Events | Saved by | Cause |
|---|---|---|
| 3,176 | This release | The state kept the boundaries of 256 requests, which is 13 s of that load and less than a client's timeout |
| 1,325 | `b34eadf1` | It logged checksums only at a flush or a retry, and beyond 1,024 events merged them across requests |

In the long replay, retries that waited for the rest of their range filled the buffer, which blocked the sends that would complete it.

## Fix

`RequestDigests` keeps a prefix sum of about 7 bytes for each request, a single send included. At each roll and recovery the leader moves all but the last two
pages to a `DigestArchive`, which is replicated by Raft, is not published to other nodes, and reaches a session with its opening. So a retry needs
no call to the controllers, and the metadata of nodes and consumers does not grow.

A waiting retry drops its values and its weight in the buffer, and keeps only its future. Its refusals are created at its completion. It
cannot time out while the replay advances.

## What stays bounded

N requests that can each be verified alone, with an error of 2^-32, take at least 4N bytes, and the log is truncated. So a bounded state must forget. The limit is now 256 KiB,
about 35,000 requests, or a share of 16 MiB for each source. Older requests are still compared in a replay. Likewise a range's futures must exist until
its last event; beyond a quarter of the heap they block the buffer as before. With 1 GiB, that is a history of 60 million single sends, or of 16 million batches.
`produce` keeps the rows too, so a file that it cannot declare immutable is compared up to 32 times its buffer of at most 256 MiB.

| Option | Why it was not built |
|---|---|
| More boundaries in the log's record | 120 producers would send tens of MB to every node and consumer at each failure of an ingest node |
| An unlimited archive on the ingest nodes | It needs its own repair and placement, and grows by about 9 GB a day for 120 producers with 125 requests a second |
| Fetching pages when a retry needs them | A retry, and the new events behind it, would wait for the controllers |

## The audit's check

Where the earlier release has stored no checksum, or only that of a wider range, demanding "saved" demands acknowledging without a comparison. The check derives from the history which checksums that release
has certainly logged, and how long their ranges can be. It accepts and counts `OUTCOME_UNKNOWN` only for a saved event of that release outside those.

The first replacement exempted all of that release's numbers. An independent, model-run review found it weaker. The strict one then found a fault: this release merged the exact checksums of the earlier one, which has no request boundaries. They now all become
points of `RequestDigests` (`LegacyDigestsTest`).

Each random
retry after an upgrade is also sent with changed ids, and none of those may be acknowledged. The check of all other retries is unchanged.

## Cost

Up to 256 KiB for each producer on the controllers, in a replica's checkpoint and in a roll's request, and twice that in the client. A single send takes about 4 more bytes in its entry.
The layouts of the producer's state and of the metadata changed. The speed was not measured.

## Tests

`RetryComparisonTest.comparesOldRequestsAcrossSessionsRollsAndRestarts`, `.comparesOldSingleSendsUpToTheSizeLimitOfTheArchive`,
`.archivedRequestsFollowTheirNameWhenItsLogIsReused` and `.comparesAReplayWhoseRangesExceedTheBufferAndTheTimeout`.
