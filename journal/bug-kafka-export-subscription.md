# Exports to two Kafka clusters shared a subscription

**Case.** `kafka-exports-share-subscription`, found by an independent, model-run test of the connectors.

**Symptom.** One sink went to equally named topics of two Kafka clusters. After 40 s of downtime one export got `CURSOR_EXPIRED`, and its topic kept 100 of 200 records.

**Cause.** The subscription was named `kafka-TOPIC`, so the running export released the records of the other. Every failed commit was ignored, including the conflict that showed the sharing.

**Fix.** The name ends with the id of the Kafka cluster. A commit that fails for another reason than a timeout stops the command. An export that finds a cursor of an earlier release opens the new subscription, deletes the old one, and only then writes a cursor in the new form, so a crash between the steps repeats them.

**Rejected.** The topic's id in the name: a recreated topic would leave a subscription behind that retains the sink forever.

**Cost.** Two exports that shared a subscription must be restarted together after the upgrade, because the first deletes it.

**Tests.** `KafkaExportTest.equallyNamedTopicsOfTwoClustersHaveSeparateSubscriptions`, `.continuesAnExportOfAnEarlierReleaseAndDeletesItsSubscription`.
