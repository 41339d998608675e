# One large record failed its whole batch

Cases: large-record-drops-its-neighbors and kafka-import-stops-at-large-record, from independent, model-run tests of the clients
and of the connectors.

900 valid records were neither saved nor listed, their numbers became a gap, and a Kafka import stopped at every start.
`EventShapes.checkBatch` added the longest string of each column, even of different rows, and failed the batch. `RecordSender`
then went on with the next one.

That sum is now only a bound for the entry's size. If it reaches the limit, each row is measured, and an oversized one is refused
and logged like any invalid row. `RecordSender` stops at a failed batch.

Such a batch is checked row by row. The test is `GatewayLimitsTest.rejectsOnlyTheOversizedRecord`, which replaces the line of
`RequestBufferTest` that expected the whole batch to fail.
