# `produce` buffered a million records of any size

Cases: `produce-buffers-large-records`. Found by an independent, model-run test of the clients.

## Symptom

With a heap of 256 MB and a link slower than the file, `produce` failed after 245 of 3,000 records of 100 KB.

## Cause

Its only limit was the producer's count of unacknowledged events.

## Fix

`ByteLimitedSender` stops the reading while the batches without an outcome hold 256 MiB or a sixteenth of the heap.

## Alternatives

A lower event count would slow small records and still fail for larger ones.

## Cost

None is known. A Java program still chooses its own `maxBufferedEvents`.

## Test

`InputSenderTest`.
