# One event blocked all ingest nodes in `LIKE`

**Found by** an independent model-run test: `body LIKE '%' || name || '%'`, with 600,000 zeros in `body`, and 300,000 zeros and a one in `name`. All ingest nodes were `down` for as long as it watched.

**Cause.** The matcher took the product of both lengths. So does `String.indexOf`, which `contains`, `strpos`, `replace` and `split_part` used.

**Fix.** `StringSearch` finds a part of more than 64 characters in linear time. A long pattern without `_` is a sequence of such searches. No result changes.

**Open.** A long pattern with `_` is still quadratic. Bit-parallel matching gains only a factor of 64 and needs a mask for each distinct character, and letting such a pattern fail would change which pipelines can fail.

**Tests.** `StringSearchTest`, and the expected failure `long-wildcard-pattern-blocks-ingest-nodes`.
