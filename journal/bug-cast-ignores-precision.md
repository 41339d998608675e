# `CAST` ignored a decimal's precision

An independent model-run test found it (`cast-ignores-decimal-precision`): `CAST(12345.67 AS decimal(5, 2))` emitted the value. The type has only a scale, and the loader dropped the precision.

From the rules V5, the loader wraps such a cast in a `CASE` that overflows at the precision. Refusing every precision but 18 would have made valid files of 0.4.0 invalid.

**A failed attempt** multiplied by the missing digits and divided again. Decimals overflow at 64 bits, not at 18 digits, so -1000.00 passed as `decimal(5, 2)`.

**No automatic switch.** A deployment of 0.4.0 keeps its casts until it is replaced. They emit exact values, and a switch that an aggregate over such a cast refused would hold its sources.

**Test.** Rows of `ExpressionTest.evaluatesEachRow`.
