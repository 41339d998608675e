# One schema stopped an import at every start

Found by an independent model-run test. Cases: `protobuf-decimal-options-stop-import`, `protobuf-google-type-import-stops-import`, `avro-namespace-with-hyphen-stops-import`; editions and groups were leads of a review.

**Symptom.** The import exited with `cannot read the schema`, and could never pass that offset.

**Cause.** The libraries validate more than decoding needs: Avro its names, and Wire's linker and encoder every option and import. Any failure was fatal, [by design](kafka-schemas.md).

**Fix.** Avro parses without validation. `ProtoText` converts Wire's syntax tree to a descriptor with only what affects the encoding, and protobuf-java resolves the names; Wire's linker and encoder are no longer used. An absent import matters only if a field has one of its types. Google's files come from `proto-google-common-protos`. A schema that still fails, lacks a needed reference or overflows the stack makes dead letters of its records, with a warning.

**Regression.** Case `protobuf-map-entry-becomes-dead-letter`: the first conversion dropped all message options, also `map_entry`, with which registries store an expanded map. A `path` into such a map then made each record a dead letter. The option is kept now.

**Rejected.** Removing the options before Wire's linker: it copies the whole tree too, and groups and editions would still fail.

**Cost.** 2.7 MB of library. Valid records of a schema that Wire cannot parse, such as one with the new keywords of edition 2024, go to the dead-letter topic and must be sent again.

**Tests.** `RegistryImportTest`: `protobufSchemaIsReadOrItsRecordsAreRejected`, `avroNamesAreNotValidated`, `unreadableSchemaRejectsItsRecords`.
