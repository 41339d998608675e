# A roll under a producer's credential kept unreachable replicas

Cases: `producer-credential-never-leaves-replicas`, `producer-credential-ignores-added-node`. Found by an independent, model-run test of the fix of [false offsets](bug-false-offsets.md).

## How it showed

A producer that was cut off from its three replicas saved nothing, although it reached three spare nodes. With two cut off, each batch needed a recovery.

## Cause

That fix turned such a roll into a recovery, and a recovered log reopens on its previous nodes. The roll's suspected nodes and a planned move were dropped.

## Fix

The leader selects the next replicas as for any roll, and prefers them when it reopens the log after that recovery.

## Cost

None. The selection is not stored, so after a leader change during the recovery the writer rolls once more.

## Test

`ProducerCredentialRollTest`
