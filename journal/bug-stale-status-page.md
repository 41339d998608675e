# The status page showed old values as current

Found by an independent, model-run test of the status page.

| Symptom | Cause | Result |
|---|---|---|
| With its gateway paused, the page stayed "healthy" for 26 s | Only a failed request marked it as out of date | A request that takes 4 s does |
| A sink with a stopped shard was 0 steps behind | A stopped shard reports no lag | The cell says "stopped" |
| Bursts every 10 s showed as 0 or 487 events/s | The rate covers the last few seconds | Unchanged; the manual now says so |
| A vanished HTTP producer was connected for 60 s | Its session at the gateway lasts that long, as documented | Unchanged |

**Cost.** None.

**Test.** `StatusPageTest` pauses the gateway.

## A second test

| Symptom | Cause | Result |
|---|---|---|
| A stalled producer's remedy printed `NAME`, and the removed producer joined again | A fixed text | It says to stop the producer first, and names it, with quotes if the shell needs them. The alarm names up to five |
| A silent HTTP producer had "last contact 0 s ago" | Its gateway sends the heartbeats | The page says "session open", with the age of the last seal. The commands' column is `LAST HEARTBEAT`. The leader also reports the age of the last request, by the last join or entry, as it does for the expiry (`GatewayCrashTest`). That needs feature level 5, omits requests that the gateway refuses, and restarts at an election |
| "gateway-1 is live" while it was down | The last status stayed, dimmed | All nodes are `unknown` while the status is out of date |
| "Failed to fetch" | The browser's message | The page names the address and the remedy |
| Broken words at 390 px | `overflow-wrap: anywhere` lets a column shrink to one letter | Words stay whole, and a table that is too wide scrolls |

`StatusPageTest` checks each in Chromium.
