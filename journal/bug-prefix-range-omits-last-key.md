# A sealed range of leading key values omitted its last value

**Found by** an independent, model-run test of the clients.

**Symptom.** With `seal: [region, merchant_id, second]`, a Java producer sealed the range from `("a")` to `("c")`. The windows of `c` stayed open, although both bounds are inclusive.

**Cause.** The range ended at the successor of the bound's encoding. That lies below the keys that start with it, unless it has exactly 8 bytes.

**Fix.** `BufferedProducer` extends such a bound with bytes of 0xff (`SealKey.extendToUpperBound`). Complete keys are unchanged.

**Cost.** 8 bytes in the bound for each missing field.

**Test.** `SealMapTest.upperBoundOfAPrefixIncludesExactlyItsKeys`.

**Still open.** An independent, model-run test of this fix found that `AdminClient.sealSource` takes a `SealMap`, whose bounds nothing extends. It also found that a producer's range from `("x")` to `("x")` throws. No fix was tried. `admin-prefix-range-omits-last-key` is expected to fail.
