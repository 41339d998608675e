# A disk that copies of checkpoints had filled was blamed on a sink

**Symptom.** In the [run with a billion cards](separate-machine-runs.md), a node had no space for a further replica. Its alarm named the largest sink, and advised raising `disk_budget`.

**Cause.** A node reported only its journal's entries. A sink with a tenth of those was named, however small the journal was.

**Fix.** If the disk is the lower limit, the node also reports its free space and the size of `shards/`, with hard links counted once. The alarm states these, and names a sink only if it holds a tenth of the journal and the shards' files together.

**Rejected.** Naming a sink only if freeing it would restore the credit. A journal stops exactly at its limit, so nearly any sink would qualify.

**Test.** `UnreadSinkTest.errorNamesTheFilesOfShardsIfThoseFillTheDisk`.
