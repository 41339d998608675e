# A record at the greatest time found no state under a `ttl`

Found by an independent, model-run test. Case: `ttl-expires-early-at-greatest-time`.

**Symptom.** A payment at 2^63 - 1 ms got no rate, although that was 10 ms old.

**Cause.** `KeyActivity.isIdle` takes that value for the end of the stream. It is right for a sealed time, but `Generations` also passed it the times of reading records.

**Fix.** From the rules V5, a record's time is only compared with the last one. An upgrade replaces a pipeline with a `ttl` in a join that is not `inner`.

**Cost.** That replacement.

**Test.** `LatestJoinTimeTest.recordAtTheGreatestTimeMatchesOnlyWithinTheTtl`.
