# A new time offset made an inner interval join match expired rows

**Case.** `shifted-join-time-matches-expired-rows`, found by an independent, model-run test of replacements.

**Symptom.** An edit of the offset in one branch of a union was not refused. Later records matched expired rows that some replicas had not yet swept, and the shard stopped with "not deterministic".

**Cause.** Constants were compared only in keys and awaited fields. An inner join awaits nothing, and the unchanged branch satisfied the comparison of its progress terms.

**Fix.** The fields of progress terms count as keys. The refusal of a changed wait now also names a shifted time as a cause; it had said "shorter" beside a longer wait of an anti join.

**Cost.** Such an edit discards the state.

**Test.** `ChangedJoinTest`: `newTimeOffsetInOneBranchBeforeAnInnerIntervalJoinIsRefused` and `refusalOfALongerWaitNamesTheShiftedTime`.
