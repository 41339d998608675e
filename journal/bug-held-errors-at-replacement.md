# A replacement dropped the errors of open windows

Case: `removed-aggregate-drops-held-errors`. Found by an independent, model-run test, and at the same time by a model-run reading of the change in [bug-held-errors.md](bug-held-errors.md), in search of state that a handover omits.

## How it showed

Records failed in an aggregate, and the operator removed that aggregate while their window was open. The records never reached `errors`.

## Cause

The new definition could not fail, so its plan had no error output, and its task no buffer for errors. The restore skipped the stored section.

## Fix

`StateHistory.foldsWithHeldErrors` lists the restored folds that could fail under an earlier definition. They keep their error output and their buffer, also through further replacements.

## Cost

Such a fold keeps an error log for each shard until its state is reset. Stored plans have one more field in their history.

## Test

`ChangedLogicTest.heldErrorsOutliveTheAggregateThatCausedThem`.
