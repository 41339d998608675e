# `produce` listed saved lines as unknown after a half-written quoted cell

Case: produce-rejects-saved-lines-after-partial-cell, from an independent model-run test.

**Symptom.** A command with `--max-lateness` stopped at an unclosed quote. Once the file was complete, the next one rejected 64,013 saved lines with `OUTCOME_UNKNOWN`. Such a command also counted a line up to three times as already saved.

**Cause.** The longer file formed a new input without the attempts of the interrupted one, so its late lines could not be recomputed. The counts included the pass that failed at the quote, and a needless repetition of the finished input.

**Fix.** The extended input gets the attempts of the interrupted one, and a new start time. The counts omit the failed pass, and the repetition is skipped.

**Failed attempt.** The first fix replaced the interrupted input and kept its start time. An independent model-run test showed two regressions: a corrected and rotated file was no longer recognized by the shorter contents,
and was saved twice; and the added lines of a live log advanced no seal. The shorter input now stays known.

**Cost.** If an earlier line has a time between the two starts, the new start would change its seals. The attempts are then dropped as before, so forgotten outcomes are unknown. A start time for each attempt would avoid that, but changes a format.
The rejections of the failed pass are still listed and counted again by the second one (`system-tests/known-bugs/produce-counts-rejection-twice`).

**Tests.** `RepeatedInputTest.inputThatIsExtendedAfterAnUnclosedQuoteRecomputesItsLateLines`, and in `ProduceCommandTest`, `extendedInput*` and `correctedFileOfAnAbandonedExtendedInputIsRefused`.
