# A built table returned superseded records

Found by an independent, model-run test. Case: `built-table-returns-superseded-record`.

**Symptom.** After a replacement added a `key` to a sink of two shards without a sealed time, 5 of 20 cards had an old revision.

**Cause.** `TableBuild` reads the earlier logs one after the other. Nothing checked that they had kept each key in one log, and a version did not record that.

**Fix.** From the rules V5, each sink of a version stores a `SinkOrder`: the fields that determine its log, and its sealed time. The leader reports in which versions a sink had several logs, reshardings included. `SinkHistory` refuses the build without `--accept` unless every earlier version orders the key's records, by one log or by a time. For an active version of 0.4.0, it derives the order from the bundle.

**Cost.** A few bytes for each sink and version, or a zone's rules if its time is a local window. A retired version of 0.4.0 with several logs cannot be checked, so it needs `--accept` unless the new table selects by time.

**Test.** `TableChangeTest.builtTableHasTheLastRevisionsUnlessItIsRefused` and `logsOfAReshardingCountAsSeveral`.
