# `produce` took one file for another when it continued an input

Cases: produce-resends-unrelated-file, produce-skips-lines-of-rotated-log, produce-resumes-renumbered-input and
produce-resends-file-without-line-break, from an independent model-run test.

A new input identifies a file by its contents and its path, through the catalog. The code that continues an input had weaker rules of its own, although the history held the facts.

| Symptom | Cause | Fix |
|---|---|---|
| A finished file was saved again after a half-written one had been renamed or deleted | The fragment was a prefix of the finished file, which took its place and was then extended | `PartFinder` excludes a file that the catalog knows as longer, the files of other parts, and an ambiguous file of which no complete record matches |
| `--first-sequence` dropped the first lines of a rotated log | The count of skipped lines belonged to a path | The catalog decides what a changed file skips. Without a match, the command fails |
| A stopped `--first-sequence` was resumed without `RetryGuard`, and saved shifted lines twice | The guard depended on the option | It depends on the stored first attempt. A file before the first one of the interrupted input is refused before anything is stored |
| A file without a final line break was saved twice after a changed format | Retries with `OUTCOME_UNKNOWN` counted as not saved, so the catalog omitted the file | They count as possibly saved |

## Failed attempt

At first each part reserved the file at its own path, so a header-only part took a rotated log from a longer part, and the resumption failed. The longest parts now choose first, and a header-only part needs no file.
Two line breaks also counted as a matching record, although a `sep=` line or a quoted cell may hold one. A regular expression for quotes then took `24" monitor` for an open cell, and refused a rotated log; the real parser now decides. An independent model-run test found all three.
A later one found that the parser passes no record of a short file that ends within a UTF-8 sequence, and that a rejected row of units, which all files shared, let an edited file be saved twice. Only well-formed records before the last line break count now (`LastRecordFinderTest`).

## Rejected

- Storing each part's inode and creation time: about 650 KB more for 32,768 files, near the limit of a history. Level 4 and moves between file systems would still need the rules above.
- Moving new files behind the continued ones: `--first-sequence` numbers lines in the order of the command, and a corrected copy under another name must keep its position.
- Comparing the retries at every resumption: a changed format would then stop an input that had passed the comparison. Once it has saved a new line, only the search for the event under its header continues.

## Cost

`--first-sequence` reads the files once more. It refuses a file whose skipped lines were edited.

The catalog no longer has the skipped lines of a complete input. If `--first-sequence` repeats one with a changed file, only the lines after them are compared.

**Still open,** not attempted: an interrupted input whose file was corrected stays in the history after `--first-sequence` has finished it, so the next new file at its path is refused (`system-tests/known-bugs/corrected-input-blocks-rotated-log`).

A log that is interrupted within its first record and then rotated over a known file is refused, although 0.4.0 resumed it (`rotated-fragment-is-not-resumed`). The same rule prevents the duplicates, so it stays.

## Tests

`InputSelectionTest` (`deletedFragmentIsNotFoundInAnUnrelatedFile`, `continuation*`), `ProduceCommandTest` (`renamedFragmentIsNotCompletedFromAFileThatWasSentBefore`,
`interruptedFirstSequenceStaysGuardedWithoutTheOption`) and `ChangedSourceRetryTest.fileWithoutAFinalLineBreakIsKnownAfterItsRetriesGotUnknownOutcomes`.
