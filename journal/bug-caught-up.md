# `hasCaughtUp` was true too early, or never

Cases: `caught-up-on-stale-metadata`, `has-caught-up-stays-false`. Found by an independent, model-run history check and
test of the clients.

## Symptom

A client whose metadata came from a cut-off controller caught up after 3 of 10 records, at the end of a replaced
version. A consumer with a lasting backlog had not caught up 120,000 records after the 60,000 of its opening.

## Cause

The reader compared its offsets with the latest probe replies, which move. It took the active version and the replicas
from its own metadata. A log without replicas in that copy counted as read, so a gateway with stale metadata could also
answer 200 with no records.

## Fix

`SinkEndQuery` fixes the end once, from two replicas of the last segment of each log. A replica reports no end for a
version that is not active, for a log that has left it, or while a replacement writes its checkpoints, because it may
have missed the activation. `hasCaughtUp` compares the consumer's cursor with that end.

## Alternatives

Asking the leader at each opening would stop HTTP reads without controllers. Freezing the first probe replies is wrong,
because probes go to the replicas of the segment at the reader's offset. Neither was built.

## Cost

Two new messages. A consumer that opens during the phase `CHECKPOINTING`, or before a sink's logs have replicas, catches
up only afterwards. An HTTP read waits for that for up to 10 s, and gets 503 if it has no record then.

## Test

`ConsumerBoundsTest`.
