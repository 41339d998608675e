# A simplified filter dropped a waiting record

An independent, model-run test of replacements found it (`simplified-filter-drops-waiting-record`).

**Symptom.** `amount * 100 > limit * 90` became `amount > limit` while a payment of 95% waited for its seal. Its alert was lost, and nothing was refused.

**Cause.** The plan shipped only the columns of the new `map` or `filter` expression, and had an error output only if that could fail. An earlier expression
that needed more was silently replaced by the new one.

**Fix.** The columns and the error outputs now cover all definitions, so the earlier expression stays. It also stays if it reads the same stateful component as before.
The removed condition had kept a computation that moves to another `map` from running twice; `DefinitionAdapter.isMoved` now does that.

**Cost.** The columns of an earlier expression are shipped for as long as its component exists.

**Test.** `RecordVersionsTest`: `earlierConditionMayFailAndReadOtherFields`, `movedExpressionIsAppliedOnce`.
