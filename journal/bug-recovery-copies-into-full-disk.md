# A recovery filled a disk, and the server could not start again

Case `recovery-copies-into-full-disk`, from an independent model-run test.

**Symptom.** One disk was full before the others. A client with 120 producers exited, the disk went to 0 bytes within 5 s, and every later start failed although its journal was obsolete.

**Cause.** A replica of a recovering log fetched its gaps without any limit. A start writes before it learns of a truncation.

**Fix.** A recovery uses only [its part of the reserve](../docs/internals/disk.md#the-reserve): a small one for committed entries, which two other replicas have, and a larger one for the uncommitted tail.
Each node keeps 4 MiB in `start-reserve`, and deletes it when it starts on a full disk.

**Cost.** A recovery that needs a full replica waits for a truncation. A node of an earlier release has no such file at its first start.

**Test.** `ShortDiskTest.recoveriesLeaveSpaceOnAReplicaWithGaps`, `StartReserveTest`.
