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
