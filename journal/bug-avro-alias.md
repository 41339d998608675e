# An Avro alias was ignored

Found by an independent model-run test. Case: `avro-alias-ignored-saves-null`.

**Symptom.** After a schema renamed `riskScore` and kept the alias, the field `risk_score` was null.

**Cause.** The transcoder compared names exactly, against one set that mixed all nesting levels. It knew nothing else about the field that reads a value.

**Fix.** Both transcoders descend a `ValueTarget`, which is built from the JSON parser's own tree of keys. An alias matches as a key at its level does. If the source has fields for both the name and an alias, both get the value; the second was null as well.

**Cost.** One more hash lookup for each member of a record; not measured.

**Test.** `RegistryImportTest.avroAliasMatchesAsANameAtItsLevel`.
