# Decimals

## Problem

Money was a scaled integer or a `float64`. In a trial with 284,877 conversions, `round(amount * rate * 100)` missed a cent 15 times:
6.64 × 0.1875 gave 124.

## Representation

| Option | Outcome |
|---|---|
| One constant, with the scale in `Field` | The plan of [the timestamps' entry](timestamp-precision.md), and a wrong guess. Expressions, columns, accumulators and state tables carry only a `FieldType`. Each would drop the scale without an error, and `Column.getObject` could not return a value |
| 128-bit columns | Not built. Every buffer, codec and table assumes one word for a value |
| **One constant for each scale, `DECIMAL_0` to `DECIMAL_18`** | Chosen. Code that only moves values is unchanged, and the type checks of ingest, joins, state and replacements cover the scale. The column tag has three bits for the type, so one further byte holds the scale |

## Semantics

- **The limit applies only to what is stored.** `amount * rate` at the scales 2 and 8 would leave 8 digits before the point, too few for
  rupiahs. The wide values of integer sums already gave 128 bits on a slow path, so a decimal beyond 18 digits is such a value, and fails only
  if nothing rounds it back. The same rule makes a sum exact whatever its intermediate values, where Spark restarted from zero.
- **Literals are decimals in an expression that involves one.** Converting only a literal next to a decimal was the first design. It makes
  `amount * (1 + 0.1)` and `amount * CASE ... THEN 0.02 END` silently `float64`, and loses digits beyond the 15th. Making all literals
  decimals, as SQL does, would change the types of deployed pipelines.
- **A quotient is `float64` unless `round` or `CAST` names its scale.** A default scale would round unasked, and a refusal would forbid
  ratios such as `declined / total > 0.3`. The operands are aligned as integers first, so `0.30 / 0.1` is exactly 3.
- **Unions and join keys need one scale.** An implicit conversion can overflow, and would need the scale in the shard hash.
- Range analysis works on unscaled values, so `sum(amount) >= 500.00` with `min: 0` needs no coordination, as for integers.

## Decimals in JSON

Output has plain numbers, which Python's parser rounds to 17 digits. A header that named the decimal fields failed for records from before a replacement,
because one response can hold several schemas. With `decimals=object`, each value carries its type.

## The text of a float64

`CAST(x AS string)` gave `1.250000025E7`. The new text is another function, not a rule version of the cast, because stored plans hold the
old cast. A component that an earlier release deployed keeps the old one across replacements, by the list that keeps its
milliseconds: otherwise an automatic upgrade would split every group that is keyed by such a string.

## Tests

`DecimalTest`, `DecimalTextTest`, `InputValuesTest`, and `PlannedExecutionTest.decimalsMatchOracle`, whose oracle computes with `BigDecimal`.
