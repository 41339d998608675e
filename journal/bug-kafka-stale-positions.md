# Restarted Kafka connectors read stale positions

**Cases.** `kafka-export-reads-stale-cursor` and `kafka-import-reads-stale-offsets`, found by an independent, model-run test of the clients and connectors.

**Symptom.** A broker was cut off from Kafka's controller, and a connector restarted through it. An export repeated 100 records, or stopped permanently. An import repeated 1,000 dead letters.

**Cause.** A former leader or group coordinator answers reads from its old state. Only writes need its followers.

**Fix.** Both connectors confirm their read with a write. The export writes a record to the cursor topic, aborts it, and reads up to its offset.
The import commits a nonce as its group's offset of the dead-letter topic, accepts only a reply that includes it, and then deletes it.

**Rejected.** Comparing the cursor with the subscription: that commit is asynchronous, and may be as old. A nonce in the imported topic's offsets: writing it needs the offset that is in doubt.

**Permission.** Kafka requires the permission `Read` on the dead-letter topic for the nonce. Earlier releases did not need it, so the first version warned and read as before. That kept the bug, so the import now stops and names the permission.

**Cost.** One transaction at each start of an export, and two calls for an import. A start through a former leader waits or fails until it reaches the new one.

**Test.** `StaleBrokerTest`.
