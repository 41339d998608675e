# A half-written CSV record with a quoted line break was never sent

Found by an independent model-run test.

**Symptom.** A growing file ended inside the last cell of a record that spans two lines. `produce` rejected the fragment, and the next command skipped the completed record and exited with 0.

**Cause.** The next command resumed at the file's last line, but a record has the number of its first line. By reading, the same assumption let a valid fragment be saved if the file grew during a command.

**Fix.** `LastRecordFinder` parses the sent prefix and returns the first line of its last record.

**Rejected.** Counting quotes needs no schema, but a quote inside an unquoted cell would move the start back, and save records twice.

**Cost.** A file whose incomplete last line has a quote is parsed once more.

**Test.** `LastRecordFinderTest`, and `ProduceCommandTest.incompleteRecordWithALineBreakIsSentOnceItHasGrown`.
