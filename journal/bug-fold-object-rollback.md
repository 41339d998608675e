# The size limit of the object rollback made a fold's replicas diverge

Case: `object-backup-limit-diverges-fold`. Found by an independent, model-run test of the fix in [bug-changed-object.md](bug-changed-object.md), which caused it. No release had it.

## How it showed

A commutative component appended to a stored list and then threw. The list passed 16 KiB at about that time. All three replicas stopped with an alarm, and the window was not delivered.

## Cause

A fold applies records in each replica's arrival order. The failed change was undone where the record came before the limit, and kept where it came after.

## Fix

A fold saves all objects of the partition before a callback. If one is too large, the record first runs on the cleared state, and that run is rolled back. Any record can arrive first, so a commutative component fails there exactly if it fails at all. A record that fails never reaches the large object.

## Rejected and left open

Encoding without a limit takes quadratic time. Undoing nothing in folds keeps failed records in results, and still depends on the order, because the assignment of a partition's first object is undone.

A custom component that is placed `none` also sees arrival order, and has no dry run. That was not tested. Nor does the dry run find a failure that depends on the state, which is not commutative.

## Cost

A fold encodes a small object also for a callback that does not read it. With a large object, each record takes two callbacks, and the first creates a new object. That is slow if even a new object is large, as a sketch of megabytes is. Not measured.

## Test

`FoldRollbackTest`.
