# A skip in mode SEAL took a delivered equal record of an earlier step

**Case.** `sealed-skip-takes-record-of-earlier-step`. An independent, model-run test of [skip points](bug-skip-point.md) found it.

**Symptom.** A component with `release: prefix` got the same record in the same state in two steps. The first was delivered, and the second timed out. After `skip-record`, all replicas stopped permanently as not deterministic.
If the first had the lower number within its step, the skip was refused instead.

**Cause.** Of the modes with computed output, only the ordered ones had skip points. In `SEAL`, both the marker and the skip applied from each replica's checkpoint.

**Fix.** A replica in mode `SEAL` reports that its record failed within a step. The marker and the skip then apply from that step on, and the controllers count only the stops in the latest step.
Points are compared by their step alone, because replicas apply a step at different feed offsets. A fold's record has no fixed step, and keeps [its own rule](bug-skip-of-equal-records.md).

**Cost.** Two replicas that stop at equal records of different steps no longer allow a skip.

**Limits.** Timers, closes and deployments under the rules of an earlier release still have no skip point in mode `SEAL`.

**Test.** `EqualRecordSkipTest.sealedSkipKeepsAnEqualRecordOfAnEarlierStep`.
