# A moved map or an overflowing filter ran before its guard

**Cases.** `moved-map-runs-before-its-guard`, found by an independent, model-run test of [the fix for removed filters](bug-removed-filter-guard.md), and `removed-filter-overflows-before-its-guard`, which that fix left open.

**Symptom.** After a replacement had moved a map before a filter, or removed a filter with a product, a waiting record went to `errors` although its own pipeline drops it first.

**Cause.** The comparison of paths checked the guards only of conditions, and only of their divisions, casts and functions.

**Fix.** A path records the guards of every value that can fail. Once the paths are otherwise equal, a second search repeats each missing guard before its value, or moves the condition behind it. If neither fits, the change is refused.
An overflow or an added field that the new pipeline itself computes without that guard is not refused, like any added one.

**Rejected.** Counting the guards in the first search would block its intermediate steps, and so refuse edits that it now proves.

**Cost.** One more kind of refusal. In 1,800 replacements of `RandomEditTest`, the refusals were the same as before.

**Test.** `EditedBuiltInsTest`: `movedMapOrOverflowingFilterStaysBehindItsGuard` and `mapThatMovesBeforeTheOperandsOfItsGuardIsRefusedUnlessItOnlyAddsAnOverflow`.

**Still open.** Arithmetic that moves before the lookup of its guard can overflow for a dropped record. A refusal was not tried. `arithmeticThatMovesBeforeTheLookupOfItsGuardReportsNoErrorForADroppedRecord` is expected to fail.
