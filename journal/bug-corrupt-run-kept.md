# A worker kept a run that it had found corrupt

Case: `detected-corrupt-run-is-not-repaired`, from an independent, model-run test.

**Symptom.** A peer's download had a wrong checksum. The serving worker logged the corrupt file, restarted the shard from the same checkpoint, and counted as a third copy.

**Cause.** The checkpoint was discarded only in memory. A start takes the checksums of runs from their names, so it accepted the manifest again.
A report was also ignored once a newer checkpoint existed, although that usually shares the runs. An upload to the archive that found the damage only failed.

**Fix.** The manifest is deleted, so the replica copies a peer's checkpoint, or replays if all its input is retained. A report verifies the current checkpoint, and an upload reports as a peer does.

**Cost.** A report about an earlier checkpoint now reads the whole current one. Runs that nothing reads were [scrubbed only later](bug-unread-state-files.md).

**Tests.** `StoredStateFaultTest.replicaWhoseRuns*`.
