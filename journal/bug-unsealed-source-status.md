# The status is healthy while the only producer never seals

Found by an independent, model-run test of the status page. Case: `N3`.

**Open.** No fix was attempted.

**Symptom.** A producer sent for 108 s without a seal, and no window closed. After a leader change, an existing alarm also vanishes for 30 s.

**Cause.** The alarm compares members with each other, and no source declares how often it seals. So a producer that never seals looks like one that seals daily. The start of a stall is only in the leader's memory. `sealflow_producer_seal_lag_seconds` does show the first case.

**Test.** `system-tests/known-bugs/unsealed-source-looks-healthy`, which is expected to fail.
