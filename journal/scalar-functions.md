# Functions that give the same result everywhere

## Problem

The hour of the day, a regular expression or the distance between two payments needed a custom component. A built-in must give the same bits on every
JDK that a replica may run, and no record may make it take long.

| Function | Decision |
|---|---|
| Trigonometry | `StrictMath`. `atan2` reads `-0.0` as `0.0`, because a stored field does: otherwise moving an argument to an earlier component would turn -π into π |
| `date_part`, `date_format` | The call holds the zone's stored rules as a literal, like a [local window](local-window-durations.md). Subtracting `window(t, '1d', zone)` would need no new function, but is an hour off on the day of a clock change. Names of months and days come from the JDK's locale data, so they are refused |
| Regular expressions | RE2/J, with literal patterns, so errors appear in `analyze`. `java.util.regex` backtracks, and one record could stall a shard. No match gives `''`, because the analysis assumes that a function of values that are not null is not null |
