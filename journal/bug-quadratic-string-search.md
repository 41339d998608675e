# One event blocked all ingest nodes in `LIKE`

**Found by** an independent model-run test: `body LIKE '%' || name || '%'`, with 600,000 zeros in `body`, and 300,000 zeros and a one in `name`. All ingest nodes were `down` for as long as it watched.

**Cause.** The matcher took the product of both lengths. So does `String.indexOf`, which `contains`, `strpos`, `replace` and `split_part` used.

**First fix.** `StringSearch` finds a part of more than 64 characters in linear time, and a long pattern without `_` became a sequence of such searches.
A pattern with `_` stayed quadratic: 300,000 zeros and `_1` against 700,000 zeros blocked the nodes as before.

| Option for `_` | Result |
|---|---|
| A long pattern fails | Changes which pipelines can fail, and protects no deployed component |
| Bit-parallel matching | Not built. Still quadratic: 2 * 10^9 word operations for that event and 64 times more for strings of a record's size, and a mask for each distinct character |
| An exact convolution (Clifford and Clifford) | Not built. The sums of squared differences exceed one 31-bit modulus, so it takes several |
| One convolution with random weights, and a comparison of each candidate (chosen) | O(n log m). A false candidate has the probability 2^-31 and costs only a comparison |

**Fix.** `LikeMatcher` backtracks as before, until it has repeated 16 steps for each character of the text. It then finds the segments between the `%` with `WildcardSearch`. That also replaces the separate path for patterns without `_`. No result changes.

**Cost.** One subtraction at each retry. A periodic pattern without `_` takes O(n log m) instead of linear time.

**Tests.** `StringSearchTest` and `LikeMatcherTest`. The reproduction on real processes passed, and was removed.
