# A connector waited for the registry without a deadline, or inside a transaction

Found by an independent model-run test. Case: `registry-stalled-response-hangs-import`; the transaction was a lead of a review.

**Symptom.** A response that stopped after its headers blocked the import for good, without a log line. An export that met a new schema while the registry was down kept its transaction open. That blocks the topic's readers, and Kafka's timeout then ends the export.

**Cause.** The timeout of `HttpRequest` ends with the headers. The export registered a schema while it encoded a batch.

**Fix.** One deadline of 10 s covers the whole exchange, which is then cancelled and repeated. An export commits the records before a batch with a new schema, and registers it between two transactions.

**Cost.** One more commit for each schema.

**Tests.** `RegistryImportTest.stalledResponseIsRequestedAgain`, `KafkaFormatTest.anExportCommitsBeforeItWaitsForTheRegistry`.
