# The size limit of the object rollback made a fold's replicas diverge

Case: `object-backup-limit-diverges-fold`. Found by an independent, model-run test of the fix in [bug-changed-object.md](bug-changed-object.md), which caused it. No release had it.

## How it showed

A commutative component appended to a stored list and then threw. The list passed 16 KiB at about that time. All three replicas stopped with an alarm, and the window was not delivered.

## Cause

A fold applies records in each replica's arrival order. The failed change was undone where the record came before the limit, and kept where it came after.

## What failed

The first fix ran each record on a cleared state before it reached a large object, assuming that a commutative component fails there exactly if it fails at all. An independent, model-run test refuted it. Rejecting a duplicate is commutative and depends on the state (`duplicate-check-diverges-fold`). And a sketch of 4 MiB was allocated for every record, which stalled the workers (`dry-run-stalls-large-sketch`).

## Fix

That attempt is undone. [The rollback](bug-changed-object.md) no longer has a size limit, so its result does not depend on the order.

## Test

`FoldRollbackTest`. It first required only that the replicas agree, and so accepted a total that included the failed records. It now checks the total.
