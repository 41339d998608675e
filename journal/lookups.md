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

With the role `lookup`, the record cache and the budget, on an idle machine: 15 s after 20 s of warm-up, one run for each cell, all verified.

| Load | Default | ZGC in the benchmark's JVM | That, and four carrier threads in each JVM |
|---|---|---|---|
| `pivara`, 100,000 single keys: p99 | 5.2 ms | 2.6 s, with 85,000 answered a second | 3.9 ms |
| `main`, 30,000 over HTTP: p99 | 7.0 ms | 13.6 ms | 305 ms |
| `main`, 2M keys in batches: answered a second | 2.0M | 1.47M, and 1.5M keys failed | 1.55M, and 2.3M failed |
| `main`, 100,000 with three faults: p99.9 | 11.3 ms | 6.4 ms | 6.7 ms |

- **Wrong guess: the benchmark's own collections cause the p99, so ZGC will lower it.** It helps only far below saturation. Neither option was kept.
- **The budget did not bound the load of a backlog.** Without credit a hedge was only later, and each replica got each request again every 500 ms. In the failed batch runs the three replicas took 3.1 cores instead of 1.2, and latency stayed at 10 s for seven seconds.
  A request is now neither repeated nor hedged without credit while a replica that has it answers earlier ones. In `TableFaultTest`, a burst followed by half of one replica's capacity left a backlog after 10 s before, and leaves none now.
- About 45% of the gateway's CPU goes into waking the virtual thread of a connection. Answering on the I/O thread was not built: the target holds, and it would be a second path for every check of a request.
