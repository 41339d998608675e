# Changed logic saw work that replicas had postponed differently

**Cases.** `accepted-aggregate-stops-all-replicas`, `changed-parameter-stops-all-replicas`, `removed-field-stops-top`
and `longer-expiry-revives-state`. An independent, model-run test of replacements found it.

**Symptom.** After a documented replacement under load, all three replicas stopped with "not deterministic", for good.
With a longer expiry, 5,904 of 10,000 expired partitions came back.

**Cause.** The checkpoint at the barrier held what each replica happened not to have done yet: rows in the lanes or the
spill buffer of a fold, up to twice the `limit` of a `top`, and expired partitions that the sweep had not reached. The
old logic cannot observe these; other logic can.

**Fix.** The change analysis marks each restored component whose definition, jars, input fields, wait or rules differ as
`RESTORED_SETTLED`. Before the final checkpoint, the old engine applies its rows, cuts a `top` to its limit, clears the
cutoff and sweeps all expired state (`ShardSettlement`). The manifest lists the settled components, because an idle or
absent replica may hold an earlier checkpoint of the same offsets.

**Rejected.** Applying the rows at the restore uses the new logic. Giving all replicas one checkpoint agrees on an
arbitrary result. Settling every component would prevent more shards for windows that exceed the memory, which is when
they are needed.

**Cost.** A changed component lengthens the pause by one pass over its waiting rows and, for a `top` or an expiry, its
state. If its spilled rows do not fit the memory as state, an alarm says so and the switch is cancelled. The manifest
has a new field.

**Test.** `ChangedLogicTest`: `parameterAppliesOnlyToLaterRecords`, `addedAggregateStartsEmpty`,
`topBreaksTiesAmongItsEarlierResultAndLaterRecords`, `longerExpiryRestoresNoExpiredState`.
`ReplacementTest.addedAggregateStartsEmptyAlthoughAnEarlierCheckpointHoldsUnappliedRows`.

**Refuted.** A reading of the code suspected two further divergences. Spilled held output is neither repeated nor lost under a longer wait, because a
snapshot records what its runs have released (`ChangedLogicTest.longerWaitRepeatsAndLosesNoSpilledHeldOutput`). A poison record that a fold has only collected does not pass
the barrier: the old version applies it, stops and cancels the switch (`PoisonRecordTest.recordThatAFoldHasOnlyCollectedDoesNotPassTheBarrier`).
