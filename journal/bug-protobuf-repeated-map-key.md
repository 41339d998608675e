# A repeated key of a Protobuf map made a dead letter

A lead of an independent model-run test.

**Cause.** A dynamic message keeps all entries of a map, and each became a JSON member. The parser refuses a repeated member, but in Protobuf the last entry wins, as after a concatenation of messages.

**Fix.** `ProtobufTranscoder` writes only the last entry of each key.

**Test.** A row of `RegistryImportTest.protobufSchemaIsReadOrItsRecordsAreRejected`.
