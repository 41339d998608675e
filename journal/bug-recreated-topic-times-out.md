# A recreated topic was reported as a timeout

CI found it on an overloaded machine, in `KafkaTest.stopsWithoutSkippingARecordWhenTheTopicIsRecreatedDuringAPause`. The import stopped, as it must, but with Kafka's "Timeout expired ... TxnOffsetCommitHandler"
instead of the remedy.

**Probable cause.** The import was paused between its check of the topic's id and its commit of offsets, which Kafka then repeats for 60 s. A slow machine widens that interval.

**Fix.** A failed commit checks the id again. The test cannot choose the moment of the pause, so it reaches this path only by chance.
