# `consume --with-cursors --subscription` deleted unread records

Cases: `consume-subscription-expires-stored-cursor`. Found by an independent, model-run test of the connectors.

## Symptom

A reader applied 15 of 100 records and crashed. Its stored cursor had expired, and the other 85 were gone.

## Cause

The command committed whatever it had written to standard output, including the lines in the pipe.

## Fix

With `--with-cursors` it commits only the `--cursor` that the reader passes back.

## Alternatives

Refusing the combination would leave such a reader without a way to release the sink.

## Cost

The sink keeps the records until the reader passes a later cursor, at a restart or with `--limit 0`.

## Test

`ClusterCommandsTest.deploysProducesAndConsumesEachRecordOnce`.

**What failed.** The first fix refused a `--cursor` behind the subscription, where the earlier release had left such readers. An independent, model-run test of the fix found that (`upgrade-refuses-stored-consume-cursor`). Such a cursor is now read from, and not committed.
