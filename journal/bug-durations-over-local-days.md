# Fixed durations over local days escaped `UNEVEN_WINDOW`

Found by an independent, model-run test. Cases: `rolling-week-of-local-days-holds-eight`, `join-on-shifted-local-day-misses-previous-day` and `daily-period-drops-local-day`.

**Symptom.** After a clock change, a rolling week held eight days, a session bridged an idle day, a `ttl` dropped a day, `every: 1d` lost one of London's days, and a join with `local_day + 86400000` missed the previous day. Over a time that is not sealed, no check applied at all.

**Cause.** `LocalWindowRule` knew three constructs, looked only at the first input, and found local windows only through seal terms.

**Fix.** From the rules V5, `LocalWindowFields` follows local windows through every copy, shift, union, join and aggregate such as `max`, sealed or not. `LocalWindowRule.findUnevenStart` checks every fixed distance between two such times: an interval, a gate field with a shifted copy, `size`, `gap` and `ttl`. `every` is checked like the step of a sliding window. Each message names an edit.

**Rejected.** Computing these durations in local time would be a new feature; see [the earlier decision](local-window-durations.md).

**Limit.** Arithmetic and comparisons inside expressions, and the timers and expiry of custom code, are not checked. Neither is a local day that a producer sends, because it declares no zone.

**Cost.** A deployed pipeline with such a duration no longer switches to the present rules by itself, and its sources are held until it is edited.

**Regression.** An independent, model-run test found that this also held a rolling week in `Asia/Shanghai`, whose clocks last changed in 1991 (`upgrade-holds-zone-without-clock-changes`). The advised edit discarded the state. Now `Bundles.findExemptions` names the deployed components that have the diagnostic. For them only transitions since 2026 are errors, and earlier ones give a warning. The bundle stores the names beside its other inherited defaults, and replacements inherit them. `TableChangeTest.pastClockChangesDoNotStopADeployedDuration` covers it.

| Option | Result |
|---|---|
| Count only recent transitions for every file | Rejected. A new pipeline over Sao Paulo's events of 2018 would be wrong again |
| Count transitions after the present time | Rejected. Nodes would analyze one stored bundle differently |
| Leave such a pipeline on its old rules | Rejected. It would miss the other corrections, and no replacement would be valid |

An exempt component that gets events from before 2026 stays as wrong around those transitions as it was (`LegacyDeploymentTest`, an expected failure). The corrected rule is a refusal, so a switch has no right result to give it. A zone that still changes its clocks is held as before.

**Test.** `ClockChangeTest` takes nine constructs, four zones and five durations. Each pipeline is refused, or gives the same results across both changes of a year as six weeks earlier.
