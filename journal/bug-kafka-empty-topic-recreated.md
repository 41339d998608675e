# Two imports read a recreated topic whose predecessor was empty

An independent, model-run test of the clients suspected it.

**Symptom.** An import stopped at the recreation, and advised another prefix. Restarted by a service manager, it imported the new topic too, so following the advice would save each record twice.

**Cause.** A restart recognized a recreation only by used sequence numbers without a committed offset. An empty topic leaves none.

**Fix.** Before it opens a name, an import compares its topic's id with that of the name's last reservation. A removal now keeps that id. An offset that an operator has set overrides the check.

**Rejected.** Refusing any second prefix for one topic id would block the documented remedy for a truncated topic.

**Cost.** A component of `ProducerDescription`. A recreated topic needs another prefix even if nothing was imported.

**Test.** `KafkaImportNamesTest.importOfAnEmptyTopicDoesNotContinueInARecreatedOne`.
