# Regressions of the stricter comparison and of the gateway's limits

An independent, model-run test of those fixes found them.

| Case | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| http-replay-is-saved-twice | A replay of 5,000 events saved 4,660 again | `next_sequence` jumped to the producer's end at an unknown outcome | It jumps only if every retry of the request differs | `GatewayLimitsTest.reportsARetryThatCannotBeComparedAsUnknown` |
| resumed-directory-rejects-saved-lines | 11,851 saved lines were rejected as unknown | `produce` flushed after each file, which abandoned the ranges that span files | It does not wait between files of retries | `RepeatedInputTest.comparesRetriesAcrossFiles` |
| slow-http-reader-is-disconnected | A reader of 18 KB/s got half of its answer | The wrong guess that a blocked write means no progress: Linux wakes the writer only when a third of its buffer is free | A blocked answer ends only if it keeps another request waiting for 30 s, or at a revocation | `GatewayLimitsTest.servesOthersWhileUploadsStallAndClosesThose` |
| subscription-read-blocks-other-reads | Without controllers, reads by cursor waited 30 s | A read held its memory while it waited for them | It resolves its start first, and yields while replicas do not answer | `GatewayLimitsTest.readsWithoutControllersWhileSubscriptionsWaitForThem` |

A read now opens its consumer twice. The same test found `long-replay-exceeds-producer-buffer`, which has [its own entry](bug-old-requests-uncomparable.md).
