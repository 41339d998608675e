# An expired producer blocks the key seals of the others

Found by an independent, model-run test of key seals. The starved windows are fixed; the refusal is **open**.

**Symptom.** One of three producers expired, and the other two sealed the same UUIDs for all times. After 52,000 keys, their seals got `SEAL_REFUSED`.
On an overloaded machine, year-old windows of 7,000 to 14,000 of the accepted keys stayed open, and `consume` exited with 3. The run passes if the expired producer is removed first.

**Cause.** While a producer is expired, each key closes only up to the wall clock.

1. No key's closed time reaches its mark, so the marks count toward the 4 MiB of unclosed marks indefinitely. `MarkArchiver` archives nothing, because the members share these keys.
2. All these keys advance every second. `SourceProgress.findFirstPage` always started at the least key, so once the pages took more than a second, greater keys got no step.

**Fix of 2.** While a producer is expired, each page starts after the previous one, and the search wraps around. A new leader starts at the least key.
The wall-clock limit is unchanged. The cost is that the least keys now wait for the other pages too.

**Test.** `SourceProgressTest.allKeysAdvanceWhenEachStepTakesOneSecond` fails without the fix. The original case was not rerun with it.

**Open.** The refusal remains, and an idle cluster keeps committing these pages. By the code, `consume` can still time out on slow commits,
because it waits until it has seen each key closed up to the current second. Archiving the shared marks was considered, but not tried: it would only move the refusal to the archive's limit,
and steps would then repeat up to 128 MiB instead of 4 MiB. A fix needs steps that advance the time of stored keys without repeating them.
`system-tests/known-bugs/expired-producer-blocks-key-seals` is expected to fail.
