# Producers that seal keys in different orders block each other

Found by an independent, model-run check of recorded histories.

**Open.** No fix has been tried.

**Symptom.** Two producers each seal about 52,000 UUIDs that the other has not sealed. Every further seal of keys gets `SEAL_REFUSED`, and no key closes. Nothing is lost.

**Cause.** `SealAdmission` refuses all seals of keys while a producer's unclosed ones exceed 4 MiB. Only the other producer's seals free that capacity.

**Test.** `system-tests/known-bugs/key-seals-in-different-orders-deadlock`, which is expected to fail.
