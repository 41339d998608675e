# An `IN` list of 2,000 integers ended all ingest nodes

**Found by** an independent model-run test. The events had been acknowledged, so the nodes ended again after each restart. A `CASE` with 1,000 branches did the same.

**Cause.** Each literal kept an array of 1.5 times the longest batch for good, about 250 KB, and no memory pool counted it.

**Fix.** The array is weakly referenced, so a literal refills it once after each garbage collection. A long `IN` list of int64 literals needs no arrays, because it is a binary search.

**Rejected.** The arena's cache of 16 constants would refill every array for every batch in workers, whose arena is the heap. Soft references would keep the heap full.

**Test.** `LiteralEvaluationTest`.
