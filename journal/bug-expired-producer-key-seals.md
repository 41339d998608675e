# An expired producer blocks the key seals of the others

Found by an independent, model-run test of key seals. **Open.**

**Symptom.** One of three producers expired, and the other two sealed the same UUIDs for all times. After 52,000 keys, their seals got `SEAL_REFUSED`.
On an overloaded machine, year-old windows of 7,000 to 14,000 of the accepted keys stayed open, and `consume` exited with 3. The run passes if the expired producer is removed first.

**Cause.** While a producer is expired, each key closes only up to the wall clock.

1. No key's closed time reaches its mark, so the marks count toward the 4 MiB of unclosed marks indefinitely. `MarkArchiver` archives nothing, because the members share these keys.
2. All these keys advance every second. `SourceProgress.findFirstPage` always starts at the least key, so once the pages take more than a second, greater keys get no step.

**Test.** `system-tests/known-bugs/expired-producer-blocks-key-seals` is expected to fail.
