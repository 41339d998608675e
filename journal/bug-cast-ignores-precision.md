# `CAST` ignored a decimal's precision

An independent model-run test found it (`cast-ignores-decimal-precision`): `CAST(12345.67 AS decimal(5, 2))` emitted the value. The type has only a scale, and the loader dropped the precision.

From the rules V5, the loader wraps such a cast in a `CASE` that overflows at the precision. Refusing every precision but 18 would have made valid files of 0.4.0 invalid.

**A failed attempt** multiplied by the missing digits and divided again. Decimals overflow at 64 bits, not at 18 digits, so -1000.00 passed as `decimal(5, 2)`.

**The first fix broke upgrades.** It only kept the cast from starting a switch of rules. An independent test then showed that an unchanged `sum(CAST(x AS decimal(12, 2)))` counted as a new aggregate in every
replacement: a resharding was refused, and a switch with another cause held the source. Ignoring the `CASE` in comparisons was rejected, because it also adds a failing operation and hides a copied key.
Now the sources and components that 0.4.0 has deployed keep their unchecked casts, which emit exact values. `DeployedPrecisions` passes that on by name, as it does for timestamps.

**The overflow was a number.** A third independent test found that `CAST(-1234.56 AS decimal(5, 2)) < 0` was false, and its half 5e29. The `CASE` signalled the overflow by a cast of 1e30.
That fails when it is emitted, but an operand keeps 128 bits. Every row of the test had the cast outermost. The `CASE` now casts infinity, which has no wide value. No other rewrite of the loader signals an error by a constant.

**Tests.** Rows of `ExpressionTest.evaluatesEachRow`, and `CorrectedExpressionTest`.
