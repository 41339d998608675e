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

**Tests.** `KafkaRepeatedOffsetsTest.recordsThatAnEarlierReleaseHasReadDifferentlyStayAsSaved`, `RepeatedOffsetsTest`.

## That fix was too wide, and too narrow

An independent test of it sent a different event under a used number to a new cluster. It had a value where the saved one had a null, and got `OUTCOME_UNKNOWN` instead of the conflict.
A true retry was still a conflict if the records of one checksum spelled their paths differently, or if more than six fields had a path and several, but not all, were null.

**Cause.** Nothing stored which parser had read an event. So the comparison applied to all events, and had to stay narrow.

**Fix.** At feature level 5 no client of 0.4.0 can connect. From then on, a writer sets a flag in the input revision of its entries, if the source has a path. **Wrong guess:** that needs no new layout, because the revision already reaches every copy of a producer's state.
Flagged events are compared exactly. For the others, `LegacyPaths` tries nulls in each subset of up to 12 values of a single event. With more values, or a shared checksum, a difference proves nothing.

| Rejected | Why |
|---|---|
| One fact for the cluster, "has run at level 4" | An upgraded cluster would give the weaker answer for good |
| The parser reports which values 0.4.0 would have missed | It is exact, but keeps a second copy of the matching rules in both parsers |

**Cost.** Four bytes for each entry of a source with a path. For events from before level 5 with a value in an optional path, a different retry is no longer a conflict if it shares its checksum or has more than 12 such values. It gets `OUTCOME_UNKNOWN`, or counts as saved if the input is declared immutable.

**Tests.** `RetryResolverTest`, `ChangedSourceRetryTest.eventThatOnlyAddsValuesOfPathsIsAConflictInANewCluster`.
