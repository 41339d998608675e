# A restore changed a string that was cut within an emoji

Cases: `state-string-changed-by-restore`. Found by independent, model-run tests of the engine and the workers.

## How it showed

A component stored the first 22 characters of a descriptor. After a restart the last one was `?`, and all three replicas reported a change that had not happened.

## Cause

Both ways into a checkpoint, `Codec.STRING` and the labels of the string pool, used UTF-8, which has no encoding for an unpaired surrogate.

## Fix

`Codec.STRING` writes such a string as UTF-16, with a negative length. The pool does not take it, so it is always stored as an object. Other strings keep their bytes.

## Rejected, failed and left open

Refusing the string in `setObject` would turn committed results into errors at a replay. Strings in earlier checkpoints cannot be repaired.

## Cost

One scan of each stored string in a checkpoint. Engine snapshot version 4.

## Test

`StoredObjectTest.stringWithSurrogatesIsRestoredExactly` and `poolTakesNoStringThatItsSnapshotWouldChange`.
