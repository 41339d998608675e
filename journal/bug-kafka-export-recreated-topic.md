# An export to a recreated topic omitted the earlier records

Found by an independent model-run test.

**Symptom.** After its topic was deleted and created again, an export wrote only 100 of the sink's 200 records, without a message.

**Cause.** The cursor topic survived, and a position did not name the topic that holds the records before it.

**Fix.** The export stores the topic's id beside the cursor, under the key `EXPORT:topic-id`. With another id, an empty topic starts anew. One that has records is refused, since it may be a copy or may lack records; the error names both remedies. A position of 0.4.0 has no id, and starts anew if the topic never had a record, which cannot repeat one. A running export compares the id after a commit, at most once a second.

**Rejected.** Starting anew for every empty topic, without an id: an export that has not yet written a record would need `--accept-missed-records` at each start, and a topic that is recreated under a running export is not empty.

**Cost.** One metadata request a second.

**Test.** `KafkaExportTest.recreatedTopicGetsAllRecordsAgain`.
