# A slow consumer skipped shards that it had not read yet

**Case.** `slow-consumer-skips-unread-shards`, found by an independent, model-run test of the clients.

**Symptom.** `consume` without a cursor waited for its pipe while another reader committed. It printed 118,000 of 200,000 records, and exited with 0.

**Cause.** The [fix for readers without a cursor](bug-expired-without-cursor.md) moved the start of each log until that log's own first chunk, however long other logs had delivered records.

**Fix.** `SinkFetcher` fixes the start of all logs at once, before it queues an entry. A later truncation gives `CURSOR_EXPIRED`. Until then it holds the chunks back, and a truncation discards them. HTTP reads share that code. The Kafka export always has a subscription, so its start never moves.

**Rejected.** Fixing the start at the first chunk: a truncation between the first chunks of two shards would again fail a reader that has just opened.

**Cost.** Without a cursor or subscription, the first batch waits for a chunk of every shard with records, for 16 MiB, or for 1 s, whichever comes first.

**Tests.** `ConsumerBoundsTest.unreadShardsAreNotSkippedAfterTheFirstRecord`, `.truncationBetweenTheFirstChunksOfTwoShardsMovesTheStartOfAllShards`.
