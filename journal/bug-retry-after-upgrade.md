# Retries of events that 0.4.0 had saved were conflicts

Found by an independent model-run test, with the real release.

**Symptom.** After the upgrade, `kafka import` exited at each start with "Kafka has replaced imported records", and its advice imported the topic twice. An unchanged HTTP request got `SEQUENCE_CONFLICT`, and a repeated `produce` rejected its saved rows.

**Cause.** Checksums cover parsed values. This release reads [Avro aliases](bug-avro-alias.md) and [other spellings of a path](bug-near-path-is-null.md), for which 0.4.0 saved nulls. Nothing stored which release had parsed an event.

**Fix.**

| Sender | Now |
|---|---|
| `kafka import` | Its offsets' labels start with `v2`. After a label without it, a conflict up to the producer's last sequence number counts as saved, with a warning. That end stays in the label until it is passed |
| All | A retry is also compared with nulls in its optional fields that have a `path`. If that matches, immutable input counts as saved, and other input gets `OUTCOME_UNKNOWN` |

**Not built: the parser's revision in each entry.** It would be one rule for all senders, but changes the journal, the wire and the metadata, and entries at feature level 4 could not carry it.
A new input revision at the rule switch would miss a client of 0.4.0 that sends afterwards, as the import in the test did.

**Cost.** An import does not notice if Kafka really replaces records of the last second before its upgrade. An import of 0.4.0 takes a new label for an operator's.
A retry on a source with such fields computes up to 64 checksums.

**What remains.** HTTP and `produce` still report a conflict if the records of one checksum spell their paths differently, or if more than six fields have a path and several, but not all, were null.

**The fix is too wide.** An independent test of it sent a different event under a used number to a new cluster. It had a value where the saved one had a null, and got `OUTCOME_UNKNOWN` instead of the conflict (`different-retry-is-no-conflict`).
The comparison with nulls should apply only in a cluster that has run at feature level 4, which nothing stores yet. The fix stays, because the old answer made clients save events twice.

**Tests.** `KafkaRepeatedOffsetsTest.recordsThatAnEarlierReleaseHasReadDifferentlyStayAsSaved`, `ChangedSourceRetryTest.retryThatOnlyAddsValuesOfPathsIsNoConflict`, `RepeatedOffsetsTest`.
