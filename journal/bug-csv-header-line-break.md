# A quoted line break in a CSV header gave null amounts or an extra record

Found by an independent, model-run test of suspected losses. Case: `csv-header-line-break`. A test of the clients found the second fault below as `csv-header-name-trims-strings`.

**Symptom.** With the header `id,"Amount<LF>Cents"`, every amount was null. With `id,"Name<LF>(last, first)"`, the second line became a record.

**Cause.** The header was read as one line, and its unclosed quote was accepted. Lookup tables had the same fault. A second one lay beside it: a separator and a space inside a quoted name marked the file as padded, which stripped the spaces of its strings.

**Fix.** `CsvHeader.parse` takes further lines while the best separator leaves a quote open, and refuses a quote that stays open. Names match regardless of line breaks. Only text outside quotes counts as padding. Deployed tables keep the old rules.

**Rejected.** Counting quotes to find the header's end: `size 5"` is a valid unquoted name.

**Cost.** None.

**Tests.** `RecordInputTest` (`readsOrdinaryVariantsAsTheCleanFile`, `refusesAnUnclosedQuoteInTheHeader`, `keepsSpacesIfOnlyAQuotedNameHasOneAfterASeparator`), `TableReaderTest`.
