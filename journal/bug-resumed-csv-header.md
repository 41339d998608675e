# A resumed CSV file with an invalid header counted as complete

**Case.** `resumed-csv-header-duplicates`, from an independent, model-run test.

**Symptom.** `produce` was killed, and a replacement made the file's header invalid. The repeated command rejected each unsent line. After the header was corrected, the saved lines were saved again.

**Cause.** The fix for [CSV retries](bug-csv-retry-header.md) allowed the earlier header for a whole file whose first number was used, so the input became complete.

**Fix.** Unless the input is already complete, the header error ends the command at the first batch with an unused number. The input stays interrupted.

**Cost.** None.

**Test.** `ChangedSourceRetryTest.invalidHeaderAtAnUnusedSequenceLeavesTheInputInterrupted`.
