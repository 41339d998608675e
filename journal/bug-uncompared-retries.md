# A retry that was not compared counted as saved

Cases: changed-retry-after-crash-is-dropped, changed-retry-inside-range-is-dropped, changed-retry-after-upgrade-is-dropped,
retired-name-loses-checksums, conflict-spreads-to-distant-retry, unknown-outcome-reported-as-invalid and
conflict-returns-used-next-sequence. The manual listed the first three as limits. Independent, model-run tests of the clients
reproduced them and found the others.

A different event under a used number got `duplicates: 1` and was dropped. In the other direction, equal events near a conflict
got `SEQUENCE_CONFLICT`, whose advice saves them twice.

## Cause

The comparison had two answers where it needs three. Whatever it could not compare was saved, or inherited its neighbour's
conflict. And much could not be compared: digests were logged only at a flush, ranges ignored the boundaries of requests, and a
retired name kept 16 of them.

## Fix

An uncompared retry is `OUTCOME_UNKNOWN` unless the input is declared immutable. That alone would make most retries unknown, so:

| Retry | Kept comparable by |
|---|---|
| What was unacknowledged at a crash | Each entry holds 4 bytes for each event, and the number up to which the caller has its outcomes. The state keeps the hashes after that number, and at least the last 1,024 |
| A repeated request | Ranges never merge across the starts of the last 256 earlier requests |
| A replay in other batches | Outcomes wait for the rest of their range, until a flush or 2 s without events |
| A request with more gaps or refusals than are remembered | An equal sum proves which rows were saved |
| A retired name | The latest retired names keep 8 MiB of digests for each source, and their refusals stay `WINDOW_SEALED` |

A range that differs makes its rows unknown and sets `Refusal.isConflict`, so the gateway answers 409 and a Kafka import stops.
`produce` declares a file immutable only if no other input has had its numbers.

## Not chosen

- A hash for each of the 262,144 events that a client may buffer: 1 MiB in the metadata at each roll of each log. The producer now
  limits its uncommitted events to 32,768 instead, and shrinks the state when it is idle or closes.
- Digests in an entry of their own: a crash can separate it from the events.
- A new component in the stored `Events` layout: journal records carry no revision, so the new layout is a new entry type.
- All digests of all retired names: 65,536 names of about 10 KB each exceed a controller's heap.

## Cost

4 bytes for each event on the wire and in the journal, a merge on each replica for every 1,024 events, and a producer's state of
about 15 KB, or 150 KB with a full window. One producer sends at most 32,768 events per round trip. The speed was not measured.
Part of an old range, and an event of release 0.1.0, now get `OUTCOME_UNKNOWN` also when they are equal.

## Tests

`RetryComparisonTest`, and `GatewayLimitsTest.reportsARetryThatCannotBeComparedAsUnknown`. Two tests in `ProducerTest` had resent
other values and expected them to be saved; they now resend the saved ones.

This fix made [old requests and long replays uncomparable](bug-old-requests-uncomparable.md).
