# A finished input kept `produce` from sending a rotated log

Case: finished-input-blocks-rotated-log, from an independent model-run test.

An input that was interrupted inside a quoted cell is finished with a longer file, and so under another fingerprint. The first input stayed incomplete,
and every later file at its path was refused as a part of it. Finishing a grown file with `--first-sequence` or `--new-input` did the same.

The change that completes an input now forgets each earlier interrupted input whose files are all prefixes of its own. An equal first sequence number
would not suffice as the rule, because a command can continue an input with only some of its files. The cost is one further read of the files while an interrupted input is known.

Tests: `InputSelectionTest.logCanRotateOnceALongerInputHasFinishedTheInterruptedOne` and `ProduceCommandTest.interruptedInputIsFinishedAfterItsIncompleteLinesHaveGrown`.
