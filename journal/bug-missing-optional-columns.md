# A batch without its last optional columns stopped an ingest node

A model-written test of another fix found it, by writing a log entry without the producer client. The node exited with an `IndexOutOfBoundsException`.

**Cause.** Replicas accept such a batch, because a producer that opened before a replacement sends it. But only pipelines after a replacement added the missing columns. So a faulty client with a producer's credential could stop the nodes that evaluate its log.

**Fix.** `OriginEvaluator` adds null columns in every version. It costs reading each batch's column count.

**Test.** `GatewayLimitsTest.repeatsCsvRowsWithEmptySurplusCellsThatAnEarlierReleaseHasSaved` writes such a batch, and reads its row from the sink.
