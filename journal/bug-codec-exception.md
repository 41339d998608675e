# An exception of a custom codec ended the workers

Cases: `codec-exception-ends-workers`. Found by independent, model-run tests of the engine and the workers.

## How it showed

A codec wrapped the `IOException` of `writeUTF` in an `UncheckedIOException`. One long memo ended all workers at their first checkpoint, after every start.

## Cause

A worker takes that exception for a disk error, and nothing distinguished the codec's from the disk's.

## Fix

The calls of a codec turn it into a checked `IOException`, which stops only the shard. A large object is now written to disk from within its codec, so `ObjectFragments` hides a real disk error from the codec and throws it afterwards.

## Rejected, failed and left open

Catching the exception in `ShardHost` would swallow disk errors.

## Cost

None.

## Test

`StoredObjectTest.codecFailureIsNoDiskError`. `diskErrorWithinALargeObjectStaysADiskError` guards the other direction.
