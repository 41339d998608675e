# Variances, sketches and `arg_max`

## Problem

A standard deviation or a percentile needed a custom component. As a built-in, each must give the same bits on every replica. If it also
ignores the order of records, a final aggregate can fold them on arrival and merge panes. Otherwise it must buffer and sort them, as a `float64` sum does.

## Variance

| Option | Outcome |
|---|---|
| A rewrite into `sum(x * x)` | A square must fit 18 digits, and in `float64` the subtraction cancels |
| Welford's update | Stable, but its rounding depends on order, and a rolling window cannot remove a value without a trace |
| **Exact count, sum and sum of squares** | Chosen. Integers and decimals take six words. `float64` uses the exact sum of rolling windows, which allocates. The quotient is rounded once |

A standard deviation is the root of that variance, so it fails where the variance exceeds `float64`, from about 1e154.

## Percentiles

None of the options was measured; the requirement decided.

| Option | Outcome |
|---|---|
| t-digest, Greenwald-Khanna, KLL | The result depends on order, and KLL also on randomness |
| DDSketch | Ignores order and can subtract. But its buckets come from a logarithm, and the median of payments of 25.00 would be 25.12 or the like |
| **A histogram of values rounded to three significant digits** | Chosen. It has the same properties, keeps the argument's type, and a user can predict the result. It has four times the buckets of a DDSketch of the same error |

A running percentile keeps a cursor at its last result, so a record costs one binary search. Floats of extreme magnitude keep one digit, because a million
possible values in one sorted array would make insertions quadratic.

## Distinct counts

| Option | Outcome |
|---|---|
| HyperLogLog from a library | An eighth of the memory for the same error. But the estimators that ignore order read all registers for each running result, are not shown to be monotone, and may change with the library's version, while a replay must repeat committed bytes |
| **The 4,096 least hashes** | Chosen. Exact for the small counts that most rules compare, one division to read, and monotone, so a threshold on it is placed `none` |

The estimate skips values, so `= 10000` needs an order, unlike with `count(distinct)`. A sketch cannot forget a value. A rolling window stores each value anyway, so there the count is exact.

## `arg_max`

"The first record with the greatest key" depends on order. The greatest pair of key and value does not. Records with a null value are skipped, as by
all aggregates, so a result never becomes null again, on which the rule for `IS NOT NULL` relies.

## `regexp_replace`

One search is linear, but all of them are not: `a*b|a` reads the rest of a text of `a`s for each match, which for a million characters would stall a shard for hours.
The call therefore fails once the characters after its matches total 2^24. `$1` in a replacement is refused, because it is a group in some dialects and text in others.
