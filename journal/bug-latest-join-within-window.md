# A latest join matched the greatest value of a day

A lead that an independent, model-run test left open. `sealflow run` reproduced it.

**Symptom.** A source sent `day` and was sealed by it. Of its rates 120, 130 and 110, with an `updated_at` of 8:00, 9:00 and 10:00, a payment got 130. It did so with and without `day` in `on`.

**Cause.** The [earlier fix](bug-latest-join-without-order.md) refused a join without any default order. Here the order was `day`, in which the rates tie, so their values decided. A map that keeps only a window of the event time had the same effect.

**Fix.** Under rule version 3, the analysis reports `AMBIGUOUS_TIME` if the default order is a window, unless the right input has one record for each key and window (`UniqueKeys`). A field is a window if it is in `on` or the right input computes it as one. It also is if the left input computes it as one, and the right input has an unsealed timestamp.

**Rejected.**

- Ordering ties by the unsealed timestamp. It may as well be an `expires_at`, and a payment of 9:30 would match the rate of 10:00.
- Refusing every sent `day`. Daily rates without a finer time are the usual ASOF join. Two of them for one day are simultaneous, as two records with one `event_time` are, and follow the manual's rule for ties. If both inputs send the field, nothing tells a day from an event time.

**Cost.** A file whose source has one record for each key and day, with `day` in `on`, must say `kind: left` or `order_by: [day]`. A deployed plan keeps running.

**Test.** `AwaitedTermsTest.latestJoinNeedsAnOrderWithinAWindow`.
