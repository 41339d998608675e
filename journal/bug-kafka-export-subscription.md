# Exports to two Kafka clusters shared a subscription

**Case.** `kafka-exports-share-subscription`, found by an independent, model-run test of the connectors.

**Symptom.** One sink went to equally named topics of two Kafka clusters. After 40 s of downtime one export got `CURSOR_EXPIRED`, and its topic kept 100 of 200 records.

**Cause.** The subscription was named `kafka-TOPIC`, so the running export released the records of the other. Every failed commit was ignored, including the conflict that showed the sharing.

**Fix.** The name ends with the id of the Kafka cluster. A commit that fails for another reason than a timeout stops the command. An export that finds a cursor of an earlier release opens the new subscription, deletes the old one, and only then stores its partition count, so a crash between the steps repeats them.

**Rejected.** The topic's id in the name: a recreated topic would leave a subscription behind that retains the sink forever.

**Follow-up.** A model-run review found that the first upgraded export deleted a subscription that retained records for the second. It now deletes it only if its cursor is one that this export has stored (`.keepsTheEarlierSubscriptionIfAnotherExportHasCommittedToIt`).

**Cost.** If this export has committed last, nothing shows that another one exists, and the old subscription retained nothing more than the new one. So exports that shared it should still be restarted together. If Kafka has compacted the cursor away, the subscription stays, with a warning.

**Tests.** `KafkaExportTest.equallyNamedTopicsOfTwoClustersHaveSeparateSubscriptions`, `.continuesAnExportOfAnEarlierReleaseAndDeletesItsSubscription`.
