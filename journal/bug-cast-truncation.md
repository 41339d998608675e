# The manual did not say that `CAST` truncates

Found by an independent, model-run test of suspected losses. Case: `cast-truncates-undocumented`.

**Symptom.** `CAST(19.99 * 100 AS int64)` is 1998.

**Cause.** The product is 1998.9999999999998, and the cast truncates toward zero, as Java's does. The manual did not define the cast.

**Fix.** The manual states the rule, and how to round. Rounding in the cast was rejected: it would change the results of files that rely on truncation.

**Cost.** None.

**Test.** None; the behavior is unchanged.
