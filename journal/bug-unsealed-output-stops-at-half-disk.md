# Output that needs no seal stopped at half of the disk

Case `unsealed-output-stops-at-half-disk`, from an independent model-run test of [the disk claims](disk-claims.md). Release 0.4.0 does not have it.

**Symptom.** A threshold with the placement `none` delivered 90 of 110 holds while its workers had over 200 of 512 MiB free. The rest followed the next seal.

**Cause.** The rule that keeps half of the disk for the rows of the next steps also counted the windows of stages whose output waits for no step.

**Fix.** Large windows count only in a stage of mode `SEAL`. Other stages read on while they can spill.

**Cost.** In such a stage, the windows of leading producers could again take all of the space for spills, which [a later fix](bug-lead-rule-blocks-awaited-source.md) prevents.

**Test.** `ShortDiskTest.outputThatNeedsNoSealContinuesBeyondHalfOfTheDisk` makes no progress without the fix.

## One leading producer stopped the output of all

**Found by** a model-run review of that later fix, which had weakened promise 6.

**Cause.** A probe reply only said whether some log led. The shard then read nothing beyond the last step, also if the leading producer was idle.

**Fix.** The reply names the leading logs. The shard reads each other log up to the end that the same reply reports. Those rows precede their producer's next seal, so the next step needs them anyway.

**Cost.** In that state, output follows the probes, not the stream. At feature level 4 the reply names no log, and the shard reads on as in 0.4.0.

**Test.** The case `LEADING` of the test above makes no progress without the fix.

**Open.** The leading producer's own events still wait for the others' seals (`ShortDiskTest.knownBugOutputOfALeadingProducerWaitsForASeal`). Reading them fills a finite disk with windows that only later rows of the others can close, which was `leading-producer-fills-disk-with-threshold`.
So the choice is between a wait that the next seal ends and one that only an operator ends.

A quota of the leader's own rows would end the wait for a small leader only. It was not built: a chunk mixes the rows of several logs, and a restart would forget what the leader has taken, and grant the quota again.
