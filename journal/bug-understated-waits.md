# The report understated the waits of sliding windows and shifted local days

Found by the differential test, `PlannedExecutionTest`, once it compared the reported waits with the actual ones.

**Symptom.** A sliding aggregate of 10 minutes, every minute, was reported to wait "up to 1m". A record's last window comes after 10 minutes, and with `having` it can be the only one. A day in New York behind a shift was reported as 24 hours instead of 25.

**Cause.** `Waits` took the term that closes a record's pane. `SealDelays` looked for a zone's changes of offset at their own instants, ignoring the shifts before the rounding.

**Fix.** The wait extends to the last window, and the changes of offset are shifted back.

**Cost.** A `--baseline` with a sliding sink must be written again. The case `sliding-aggregates` expected 1m, and now expects 10m.

**Tests.** That case, `AwaitedTermsTest.waitIncludesTheLongestLocalDayBehindAShift`, and `PlannedExecutionTest`.

## Why the differential test had missed such bugs

Its oracle took the sort keys from the plan, nothing read the report, and its generator rarely put a component behind a join on a shifted window. It now has:

| Part | Does |
|---|---|
| `DocumentedOrder` | Derives the default order and the order of inputs from the file, by the manual's rules |
| `WaitCheck` | Seals the sources for a stream's reported wait beyond their last event, and requires all its rows |
| `WaitLimits` | Bounds each wait from the windows and shifts. This finds a needless wait on which report and runtime agree |
| `generateJoinChain` | Puts components behind joins with sent or shifted windows |

With one earlier fix reverted at a time, these many of the 200 default seeds of `componentsBehindWindowJoinsMatchOracle` failed:

| Reverted fix | Seeds | Found by |
|---|---|---|
| `default-order-takes-coarser-time` | 7 | The oracle |
| `reported-wait-ignores-shift` | 22 | `WaitCheck` |
| `reader-wait-not-reported` | 21 | `WaitCheck` |
| `shifted-join-delays-later-output` | 17 | `WaitLimits` |

**What failed.** The first generator missed the wrong default order in all 200 seeds, because few of its sources sent a window.

**Not covered.** Waits behind a timer, and behind a waiting read without a sealed time of its own: no event time bounds them. The oracle still takes placements and timer rules from the analysis.
