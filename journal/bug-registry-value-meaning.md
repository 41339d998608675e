# Avro and Protobuf values became null or other values

Found by an independent model-run test. Cases: `protobuf-struct-member-is-null`, `debezium-date-becomes-1970`, `avro-number-depends-on-java-notation`.

**Symptom.** A member of a `Struct` was null. A Debezium date was saved as 1 January 1970. The double 12000000 was a dead letter for an `int64` field, as `1.2E7`.

**Cause.** A value was written as JSON without regard to the field that reads it, and JSON loses its type.

**Fix.** The transcoders see that field ([`ValueTarget`](bug-avro-alias.md)). They write a whole number as digits for an `int64` or `timestamp` field, and reject a record, with the cause, where:

- a path enters a `Struct`, `Value`, `ListValue` or `Any` by a key that the message does not declare;
- a `timestamp` field reads a number whose type is days, a time of day, or an epoch time in another unit;
- a field other than a string reads bytes. Their Base64 can be `1234`, which was saved as that number.

An unsigned Protobuf map key above the signed range was negative, so its path was null; it is unsigned now.

**Rejected.** Refusing the whole schema: most topics of Debezium have a date column that the source does not read. Writing every whole double as digits: it would change what string fields hold.

A `Struct` that no field reads is written as a plain object, so that the JSON parser rejects a key in it that has the name of an absent field.

**Not changed.** Proto2 extensions are not decoded.

**Tests.** `RegistryImportTest`: `avroValueKeepsItsMeaning`, `pathIntoAStructIsRejected`, `wholeNumbersOfEveryMagnitudeAreReadAsIntegers`.
