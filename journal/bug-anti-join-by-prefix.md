# With `order_by`, an `anti` or `left` join missed later matches

Found by an independent, model-run test of the core. Case: `anti-join-order-by-misses-matches`.

**Symptom.** An `anti` join without a window, with `order_by: [time]`, reported payments whose capture came 1 s later.

**Cause.** `order_by` allows release by prefix, under which a left record sees only earlier right records. `NEVER_FINAL` was reported only for the placement `order`.

**Fix.** Under rule version 3, the analysis refuses the join unless the file says `release: prefix`. The manual states what that means.

**Cost.** A file that means "no earlier match" needs that key.

**Test.** `AwaitedTermsTest.joinThatMissesLaterMatchesMustAskForPrefixRelease`.
