# Fixed durations over local windows

A sliding aggregate of `7d` every `1d` over `window(event_time, '1d', 'Europe/London')` counted eight days after the clocks were set forward.
Its bounds are UTC midnights, and London's days start at 00:00 UTC in winter and at 23:00 in summer. Two other constructs have the same fault:
a UTC `window` over a local one, and an interval join between local days, where `to: 1d` misses the successor of a day of 25 hours.

| Option | Result |
|---|---|
| Slide in local time | Not built. Panes, seal terms and the oracle all compute `window_end` as `window_start + size`, and it would move `window_start` for New York, whose counts are right |
| Assign a local window to the nearest pane | Not built. It only moves the fault to zones near 12 hours from UTC, such as Auckland |
| Refuse every fixed duration over a local window | Refuses right pipelines: New York's days, and local hours in nearly every zone |
| Refuse only where a transition moves a start across a bound | Chosen. Each message names an edit that gives the intended result |

`LocalWindowRuleTest` compares the rule with `java.time` for five zones and 48 shifts each. Transitions before 1990 are ignored, because almost
every zone has once left local mean time. The rule at first followed only seal terms; [a later fix](bug-durations-over-local-days.md) covers the other times and durations.
