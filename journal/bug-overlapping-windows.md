# The default order ignored a window that overlaps the gate's

Found by an independent, model-run test of the default order. Case: `default-order-ignores-overlapping-window`.

**Symptom.** With a UTC day in `on` and the day in New York as the only other time, a `latest` join matched the greatest total instead of the newest.

**Cause.** `CanonicalOrderRule` took a window to be constant in a partition if the gate had one that was no longer. `UniqueKeys` used the same test and suppressed `AMBIGUOUS_TIME`. The oracle had the same mistake.

**Fix.** All three use `TimeMappingOrder.determinesWindow`, which requires the windows to nest under their shifts and under each offset of their zones since 1970. Earlier offsets are ignored, because local mean time would make no UTC hour nest in a local day. `LatestJoinRule.isFinest` still compares sizes: it only chooses the field, and `UniqueKeys` then checks it.

**Cost.** More `latest` joins need an `order_by`. The oracle shares this predicate with the analyzer.

**Test.** `OverlappingWindowsTest`.
