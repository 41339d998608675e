# Lookups

How a [sink with a key](../docs/lookups.md) became a table, and what was measured.

## Decisions

| Question | Choice | Alternative, and why not |
|---|---|---|
| What holds a table? | An ordinary stage, which gets checkpoints, copies, placement, truncation and handover from the worker | A subsystem of consumers would need each of these again |
| What does it read? | The committed entries of all the sink's logs. Its position is then a consumer's cursor, and it can read earlier versions for a build | A partitioned feed would divide the reading, but its positions mean nothing to a consumer |
| How do reads stay monotonic? | The client sends the greatest position that it has returned, to every shard | Staying with one replica fails at its first pause |
| How does a replica know that it is current? | It probes its peers and the ends of the logs, and times the replies with its own clock | Peers alone confirm each other after all restart from checkpoints |
| When is an entry applied? | 50 ms after its arrival, or when a request requires it | Applied at once, one replica's answer can make the others wait. The gain was not isolated in a measurement |
| When does a row expire? | At an offset that the controller publishes | The replicas' clocks would disagree about an absent key |

## Measurements

32 vCPUs, two runs at a time on 16 each, 2M events/s, 18 s after 12 s of warm-up, one run each. Tables shared the pipeline's workers.

| Load | Answered a second | p99 | p99.9 | What followed |
|---|---|---|---|---|
| `main`, 100,000 single keys | 99,999 | 5.2 ms | 15 ms | 0.4 more server cores |
| The same, with a paused, a killed and a slow worker | All | 4.8 ms | 10.5 ms | |
| `pivara`, 100,000 single keys, hedged after 0.3 ms | 99,973 | 18 ms | 31 ms | Its stages run for about 3 ms at a time, and its workers collect for 20 to 40 ms. Hence the role `lookup` |
| `main`, 2M keys in batches of 100 | 1.78M | 4.1 s | | One replica was saturated at 500 ns a key, and hedges tripled the load. Hence the record cache, and a budget for hedges |
| `main`, 30,000 over HTTP | 29,404 | 2.3 s | | The gateway took 3.2 cores |
