# A CSV row with an unquoted comma was saved with a wrong amount

Found by an independent, model-run test of the connectors. Case: `csv-extra-cell-shifts-amount`.

**Symptom.** Under the header `id,amount,note`, the row `3,1,250.00,` was saved with the amount 1.

**Cause.** `CsvParser` and `TableReader` each ignored surplus cells that were empty. A separator inside a value moves an empty last cell there.

**Fix.** `CsvHeader.findCellCountViolation` rejects every row that has more cells than the header, for input and for tables. Deployed tables keep the old rule.

**Rejected.** Learning from the first rows that the file ends each row with a separator. A file in which every amount has a decimal comma, and every note is empty, looks the same.

**What failed.** After an upgrade, a repeated file's saved rows were reported as rejected, and sending corrections saved them twice. An independent, model-run test of the fix found that (`upgrade-rejects-saved-csv-rows`). `produce` now reads an input of an earlier release by that release's rule. The repetition also records the input's single files, which that release had not (`upgrade-resends-files-of-directory`). `ProduceCommandTest` shows both. That missed an HTTP request and a grown file, which have no stored input. The rule now follows the sequence number: the producer's state tells which numbers an earlier release has used, and `RecordSender` accepts such rows only under those. Accepting them under every used number would break the comparison of a request whose gaps are forgotten. The test is `GatewayLimitsTest.repeatsCsvRowsWithEmptySurplusCellsThatAnEarlierReleaseHasSaved`.

**Cost.** A file whose rows end with a separator, but whose header does not, is rejected. The error names the remedy.

**Tests.** `RecordInputTest.rejectsAnEmptySurplusCell`, `TableReaderTest`.
