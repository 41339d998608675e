# A switch stayed in `CHECKPOINTING` after disk space had returned

**Found by** an independent model-run test, for a resharding. A simulation then showed it for replacements too.

**Symptom.** The checkpoints at the barrier found no space. The disks were enlarged, but the output paused until the timeout cancelled the change.

**Cause.** After a failed checkpoint, `expediteCheckpoint` left further attempts to the schedule. During a switch, that starts only urgent ones: while space is short, or after input that was not sparse. Each failed attempt made the input count as sparser, and the return of the space ended the urgency.

**Fix.** `expediteCheckpoint` repeats a failed checkpoint itself, as often as a peer's request may cause one.

**Test.** `SwitchAtFullDiskTest`.
