# Two Kafka connectors shared a transactional id

Found by a model-run review of the connectors.

**Symptom.** The export of sink `log` to topic `a-b` and that of `log-a` to `b` fenced each other, so one of them stopped.

**Cause.** The id joined the names with hyphens, which names may contain. Imports had the same form, so they could collide with each other and with exports.

**Fix.** The id now ends with the direction and the length of the topic's name. Each start first fences the id of earlier releases, which aborts their open transaction
before the position is read. Cursor keys and consumer groups are unchanged. If Kafka denies the new id, the connector uses the earlier one, so an ACL that names it keeps working.

**Rejected.** A new id only for hyphenated names: fencing their earlier id would stop the connector that still uses it.

**Limit.** Two imports of one topic still fence each other if their source and prefix join to the same text, as `a-b` without a prefix and `a` with `b-`.
They share a consumer group, whose offsets neither can claim. `joined-import-names-collide` is expected to fail.

**Cost.** One more producer initialization at each start.

**Tests.** `KafkaExportTest.exportsWhoseNamesJoinToTheSameTextRunConcurrently`, `.abortsTheOpenTransactionOfAnEarlierRelease`, `.continuesWithAPermissionForOnlyTheReleasedTransactionalId`.
