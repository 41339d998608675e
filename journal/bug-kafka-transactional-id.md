# Two Kafka connectors shared a transactional id

Found by a model-run review of the connectors.

**Symptom.** The export of sink `log` to topic `a-b` and that of `log-a` to `b` fenced each other, so one of them stopped.

**Cause.** The id joined the names with hyphens, which names may contain. Imports had the same form, so they could collide with each other and with exports.

**Fix.** The id now ends with the direction and the length of the topic's name. Each start first fences the id of earlier releases, which aborts their open transaction
before the position is read. Cursor keys and consumer groups are unchanged. If Kafka denies the new id, the connector uses the earlier one, so an ACL that names it keeps working.

**Rejected.** A new id only for hyphenated names: fencing their earlier id would stop the connector that still uses it.

**Cost.** One more producer initialization at each start.

**Tests.** `KafkaExportTest.exportsWhoseNamesJoinToTheSameTextRunConcurrently`, `.abortsTheOpenTransactionOfAnEarlierRelease`, `.continuesWithAPermissionForOnlyTheReleasedTransactionalId`.

## Two imports shared a consumer group

**Symptom.** In `joined-import-names-collide`, the source `a-b` without a prefix and the source `a` with `b-` imported one topic. The second import fenced the first, and then stopped at its offsets.

**Fix.** Each committed offset names its source. Before it fences anything, an import that finds another source's offsets selects a group and a transactional id with a suffix. It keeps them while that group has offsets.

**Rejected.** A new group for every import would need a migration of all offsets, and break monitoring and ACLs that name a group.

**Cost.** One or two more calls at each start. If both imports start before either has committed, they fence each other until a restart. An earlier release's offsets go to the first import that accepts them.

**Test.** `KafkaImportNamesTest.importsWhoseNamesJoinToTheSameTextRunConcurrently`.
