# An automatic seal beyond `max_seal_lead` ended the session

A model-run review of the promises found that this contradicts promise 32. A producer whose clock was years ahead got `OUTCOME_UNKNOWN` for all its events.

**Cause.** An automatic seal has no future that could report `SEAL_REFUSED`, so the session ended in its place.

**Fix.** Automatic seals pause with one warning, and resume when the clock is right. `flushAutoSeal` reports `SEAL_REFUSED`, so `produce` and `kafka import` still name the cause. An event time that is ahead of a corrected clock is a future time again.

**Rejected.** Sealing up to the limit would close 31 days of windows.

**Test.** `SealLimitTest.aProducerWhoseClockIsYearsAheadClosesNothing` had required the session's end. It now requires the refusal, a saved event, no seal, and seals after the correction.
