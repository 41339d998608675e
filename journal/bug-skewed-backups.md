# Copies of different times made workers skip new events

Case: `live-backup-skips-later-events`, from an independent, model-run test of backups and restores.

## How it showed

The workers of a running cluster were copied about a second after the other nodes. After the restore, 20 acknowledged events gave the total 15.
With 0.4 s between the copies, all replicas of a `sequence` stopped as "not deterministic".

## Cause

An offset was taken for an identity. The recovery ended the log where the restored replicas did, and the next epoch issued the later offsets again.
Checkpoints and stored outputs derived from the old entries. [`history-position`](bug-forked-histories.md) saw nothing, because an append changes no metadata.

## Fix

A `LogDependency` names a written log, an end offset, and an epoch that no entry below it exceeds. It is lost if that epoch has ended earlier.

| Later copy | What depends on lost entries | Where the dependency is stored |
|---|---|---|
| Workers | A checkpoint, on sources, cuts and written outputs | The manifest |
| Workers | An ordered output beyond the checkpoint, on cuts | `applied-cuts` |
| Workers of a later stage | A checkpoint, on the cuts of an ordered input | Each chunk names them, and then the manifest |
| Controllers | A truncated ordered output, on cuts | `Truncation.appliedOffset` |

A worker registers its dependencies. The leader refuses it if one is lost, and otherwise ends no recovery below them, so the log is blocked
with `data loss`. The leader keeps them only in memory, so the worker also checks each change of a log, and exits.
Steps, the truncation of written logs and the cursors of subscriptions were already checked.

## Failed and rejected

- The epoch in the worker's metadata is no bound: a stream continues into a new epoch before the metadata arrives, and a healthy disk would be refused. Chunks therefore carry epochs.
- The first error advised emptying the named worker. In the test its peers had meanwhile copied its checkpoint, and were refused too. It now advises repeating the restore.
- Rewinding a checkpoint's offset would count twice the events that the producer sends again.

## Cost and limits

About a byte for each range of a chunk, ten for each log in a manifest, and one unsynced write for each applied cut. Throughput was not measured.
A worker that restarts after two disks have lost entries which it had read is now refused.

Copies of ingest nodes that differ among themselves were [a further bug](bug-skewed-cuts.md).

## Test

`SkewedBackupTest`.
