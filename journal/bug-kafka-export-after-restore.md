# An export could not continue after a restore

A lead from an independent model-run test.

**Symptom.** An export had written records from after the restore point. Each start on the restored cluster ended with `INVALID_CURSOR` and offered a cursor, but the command has no way to take one.

**Cause.** The export's cursor lies in Kafka, which a restore does not take back.

**Fix.** The export stops with an error that names `--accept-repeated-records`. With that option it continues at the offered cursor, and stores it before any record.

| Rejected | Why |
|---|---|
| Continue without consent | Promise 16 excludes duplicates, and the topic's readers could not learn of them |
| Skip as many records as the topic has after the point | Resent events fall into other entries and shards' orders, and results behind an `order` may differ. That would lose records |

**Test.** `KafkaRestoreTest`.
