# A key could change its side of a self-join

An independent, model-run test of replacements found it (`self-join-side-change-not-refused`).

**Symptom.** Behind a join of two filters of one source, a key changed from `merchant_id` to `right_merchant_id`. The aggregate was reported as kept, and its open window mixed both.

**Cause.** `Definitions` described a join's field only by the source field that it copies.

**Fix.** A field of the right side also carries the name of the join. Tagging both sides was rejected: an inserted join would then change every key that passes through it.

**Cost.** Such a change needs `--accept`.

**Test.** `PartialResultsTest.keyFromTheOtherSideOfASelfJoinIsRefused`.
