# A new export schema changed the values of earlier records

Found by an independent model-run test. Cases: `avro-export-rescales-earlier-decimals`, `protobuf-export-renumbers-restored-field`, `avro-export-fails-for-leading-digit`.

**Symptom.** A reader with the latest schema got the fee 0.2 instead of 2 after the scale changed, and the amount 0 after a rollback and a restart. A sink named `3ds_results` could not be exported.

**Cause.** A schema was derived from the subject's latest version alone, and types were never compared. A registry's own check ignores logical types. A leading digit was kept in the name.

**Fix.** The export reads all versions. A field takes its number from the last version that has it, and must keep that version's type, apart from the formats' numeric promotions. An added Protobuf field is `optional`, and an optional one stays so; earlier records would otherwise read as 0. A name with a leading digit gets an underscore.

**The way out.** The refused records stay in the sink, so neither a rollback nor a new topic gets past them. A schema that the subject already has is therefore always accepted, and the error prints the one to register. For the same reason only the last version with the field counts: a subject that 0.4.0 has changed must go on.

**Rejected.** A new number or name for a changed type: earlier values would silently become null. Rescaling to the earlier scale: it rounds.

**Cost.** One request for each version, at each start and new schema. An export now stops where it wrote such a schema before.

**Test.** `RegistryExportTest` exports seeded sequences of schemas with rollbacks and restarts, and reads every record with the latest one.
