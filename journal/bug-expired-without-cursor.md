# A reader without a cursor got `CURSOR_EXPIRED`

Cases: `reader-without-cursor-gets-expired`. Found by an independent, model-run test of the clients.

## Symptom

About 1.6% of the HTTP reads of a sink with a short `retention` got 410.

## Cause

The start was the truncation offset in the local metadata. A truncation before the first chunk failed the consumer.

## Fix

Without a cursor or subscription, `SinkFetcher` moves the starts of its logs [until it delivers an entry](bug-slow-consumer-skips-shards.md). It does so only
up to the sink's end at the opening, once that is known.

## Alternatives

Moving the start without that bound would let a consumer that opened on an empty sink, and was then cut off, skip later
records silently.

## Cost

None.

## Test

`ConsumerBoundsTest.truncationBeforeTheFirstChunkMovesOnlyAStartThatTheCallerHasNotNamed`;
`recordsFromAfterTheOpeningAreNeverSkipped` checks the bound.
