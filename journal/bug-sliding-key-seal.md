# A key-range seal released no sliding window or interval join

Found by an independent, model-run test of placement. Case: `sliding-window-ignores-key-seal`.

**Symptom.** After the merchants 0 to 99 were sealed, their tumbling hour was emitted, but their sliding windows waited for all other keys.

**Cause.** `TimeRangeRule` dropped the keys of each term, and the engine told an operator one time for all keys.

**Fix.** Under rule version 3, these terms keep a key that the gate has, also in the output's seal. An operator gets `InputTimes`, a time for each key, which snapshots store.

- Windows that close for all groups take the earlier path, without the groups that have emitted them.
- For the others, `KeyRangeMerger` scans the panes once. If at most an eighth of them are affected, it merges from a copy. Otherwise a seal of one key would merge all groups again for each of its windows.
- Held errors are released, and an interval join's rows freed, by key.

**Upgrade.** A deployment of earlier rules may hold windows that the new terms have already closed. The change analysis refused that as a shorter wait, and now accepts it. The tasks at and behind such a component restore only what is closed for all keys, and the next step closes the rest.

**What failed.** At first, each stage released those windows at its own next step. One of 700 random upgrades stopped a shard: a step of another source reached a later stage first, which closed rows that were still to come. The first step after a replacement now includes every source that has a closed region, so all stages run it.

**Cost.** A step that closes windows for only some keys scans their panes, and discards the cached totals of subtractable aggregates. This was not measured. The engine snapshot has a new layout. After an upgrade, windows that were sealed earlier appear at the next seal of any source.

**Tests.** `KeyRangeReleaseTest`, `RuleUpgradeTest.firstStepOfAnySourceReleasesTheWindowsOfSealedKeys`, `PlannedExecutionTest.timeRangesWithKeySealsMatchOracle` and `RandomChangeTest.upgradeKeepsWindowsThatKeySealsHaveClosed`.
