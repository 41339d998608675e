# A latest join with reference data matched the greatest value

Found by an independent, model-run test of placement. Case: `latest-join-takes-greatest-value`.

**Symptom.** Of the rates 120, 130 and 110 of a `seal: []` source, a payment got 130.

**Cause.** Any gate covers an untimed seal, so the join was released by partition. It had no time for a default order, and the canonical order sorted the right records by value.

**Fix.** Under rule version 3, the analysis refuses such a join with `AMBIGUOUS_TIME`, and names three remedies. It accepts a right input that is an aggregate, a threshold or a `deduplicate` with one record for each key.

**What failed.** The first rule looked only at the direct producer, and refused an aggregate behind a `filter`. An independent, model-run test of the fix found that (`latest-join-refused-behind-filter`). The rule now follows the key through stateless components.

**Rejected.** Placing the join `order`. The left records that arrive before the reference data would silently match nothing.

**Cost.** A file whose reference source has one record for each key must say `kind: left`.

**Test.** `AwaitedTermsTest.latestJoinNeedsAnOrderOfItsRightRecords`.
