# A sealed range of leading key values omitted its last value

**Found by** an independent, model-run test of the clients.

**Symptom.** With `seal: [region, merchant_id, second]`, a Java producer sealed the range from `("a")` to `("c")`. The windows of `c` stayed open, although both bounds are inclusive.

**Cause.** The range ended at the successor of the bound's encoding. That lies below the keys that start with it, unless it has exactly 8 bytes.

**First fix.** `BufferedProducer` extended such a bound with bytes of 0xff. An independent, model-run test found that `AdminClient.sealSource` takes a `SealMap`, whose bounds nothing extended,
and that a producer's ranges from `("x")` or `("x", 5)` to `("x")` threw.

**Fix.** `KeyRange` computes the end for every caller: the bound's bytes plus one, with carry. The encoding is prefix-free, so that needs no field count, which the caller of `SealMap.ofRanges` may not have.

**Rejected.** Using that end for the complete keys of producers too. It delimits the same keys, but stored marks end a key at its bytes plus a zero byte. A key that one producer had sealed before an upgrade
and another after it would leave an empty interval unclosed for good. So a caller that knows the field count passes it, and its marks keep their bytes.

**Test.** `SealMapTest.upperBoundOfAPrefixIncludesExactlyItsKeys`.
