# The planner crashed on a stream without fields

Found by an independent, model-run test of placement. Case: `stream-without-fields-crashes-planner`.

**Symptom.** `deploy` ended with an internal error for a global threshold without `select`.

**Cause.** If no reader needs a field, `Planner.chooseStoredSchema` stores the first one. This stream had none.

**Fix.** An empty schema is stored as it is. A refusal was considered, but batches and feeds already carry rows without columns.

**Cost.** None.

**Test.** `EmptySchemaTest`.
