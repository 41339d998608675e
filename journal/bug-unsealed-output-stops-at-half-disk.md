# Output that needs no seal stopped at half of the disk

Case `unsealed-output-stops-at-half-disk`, from an independent model-run test of [the disk claims](disk-claims.md). Release 0.4.0 does not have it.

**Symptom.** A threshold with the placement `none` delivered 90 of 110 holds while its workers had over 200 of 512 MiB free. The rest followed the next seal.

**Cause.** The rule that keeps half of the disk for the rows of the next steps also counted the windows of stages whose output waits for no step.

**Fix.** Large windows count only in a stage of mode `SEAL`. Other stages read on while they can spill.

**Cost.** In such a stage, the windows of leading producers could again take all of the space for spills, which [a later fix](bug-lead-rule-blocks-awaited-source.md) prevents.

**Test.** `ShortDiskTest.outputThatNeedsNoSealContinuesBeyondHalfOfTheDisk` makes no progress without the fix.
