# `produce` listed saved lines as unknown after a half-written quoted cell

Case: produce-rejects-saved-lines-after-partial-cell, from an independent model-run test.

**Symptom.** A command with `--max-lateness` stopped at an unclosed quote. Once the file was complete, the next one rejected 64,013 saved lines with `OUTCOME_UNKNOWN`. Such a command also counted a line up to three times as already saved.

**Cause.** The longer file formed a new input without the attempts of the interrupted one, so its late lines could not be recomputed. The counts included the pass that failed at the quote, and a needless repetition of the finished input.

**Fix.** The extended input replaces the interrupted one, and keeps its attempts and start time. The counts omit the failed pass, and the repetition is skipped.

**Rejected.** A new start time would change which earlier lines advanced the seal, and so their recomputed outcomes.

**Cost.** As in any resumed input, an event time after the first attempt's start advances no seal; the next input does. The rejections of the failed pass are still listed and counted again by the second one (`system-tests/known-bugs/produce-counts-rejection-twice`).

**Tests.** `RepeatedInputTest.inputThatIsExtendedAfterAnUnclosedQuoteRecomputesItsLateLines`, `ProduceCommandTest.extendedInputCountsEachLineOnce`.
