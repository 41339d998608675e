# Avro and Protobuf

**Problem.** All 1,000 Avro records of a trial became dead letters, without a log line, and the cluster was "healthy".

| Decision | Options | Reason |
|---|---|---|
| Decoding | A second set of field rules on decoded values; **writing JSON for the existing parser** | Paths, optional fields, misspellings, time formats and decimals stay in one place, and a record has the same digest in every format. It costs a second pass |
| The Avro reader | `GenericDatumReader`; **a walk over `BinaryDecoder`** | The library allocates any length that a value claims, and an array of a billion nulls takes five bytes. Either would end the import at the same record after every restart |
| The Protobuf parser | The registry's `format=serialized`; a `protoc` binary; **Wire's parser** | Not every registry has that format, and `protoc` is native. Wire adds 6 MB with Kotlin and Guava, and two of its classes are in a package named `internal` |
| The registry client | Confluent's; **the JDK's `HttpClient`** | Confluent's is not on Maven Central, and three calls suffice |

Only the registry's own "schema not found" makes a dead letter, and only the second time. A refused connection or a status of 500 or more waits. Any other answer, such as the 404 of a wrong URL or a 401, stops the import, because it would refuse every record.
So did a schema that cannot be compiled, until [that blocked whole topics](bug-registry-schema-stops-import.md).

An export derives each schema from the subject's latest one. With the sink's own types alone, an added required Avro field would be refused by a registry's default compatibility, and a removed Protobuf field would renumber the rest.

**A wrong first version** declared timestamps in milliseconds and wrote microseconds, because `SinkBatch.getSchema` is that of the rounded rows. The round trip in `KafkaFormatTest` showed the year 57971.

**Speed is not established.** At a load average of 150, with 9 million events, JSON imported at 190,000 events/s, Avro at 94,000 and Protobuf at 147,000; exports ran at 180,000 and 280,000. The goals are 1,000,000 and 500,000.
The second pass doubles the CPU, from 4.4 to about 9 µs. [Later work](kafka-rates.md) found the limit elsewhere.

The tests use a mock registry. No real one has been tried.
