# A backlog of unordered output cancels a resharding

**Open.** At `e000f66c`, `sealflow simulate --reshard --seeds 22` cancels a resharding without faults: "shard 0 of stage 'events' did not reach the state DRAINED on two replicas".

**Cause.** The stage has unordered output and a backlog, and the seed's limit on unmatched rows is tiny. All three replicas read the logs in different orders, and reach that limit. No checkpoint of the writer can complete,
so they wait for `LOG_ROW_TIMEOUT_TICKS`, about 5 s, before they match rows on disk. The trace has four such stalls of 5 to 8 s. Each outlasts an attempt to drain, and each attempt adds to the backlog. No output is wrong.

**Why the seed passes now.** Bisection led to `5c30d9bc`, and within it to the writer's notice of a prompt mark's commit, which was withdrawn. That notice probably only changes the timing: the stall itself is unchanged, so this is no fix.

**Not tried.** Match on disk at once when both standbys are at their limit and the writer's checkpoint waits for their votes, or while the stage drains.
