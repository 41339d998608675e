# One model of health, and credentials that can be withdrawn

## Health

The page and `cluster status` each chose their own queries, so the page was green while every journal was full. A shared function in the
client would not have reached the metrics. The list of problems is therefore on the leader, where each service registers a finder. The
client adds only what a leader cannot know: that there is none.

The browser test found a state that neither had reported. With two of three ingest nodes down no event can be saved, but no log counts as
blocked while its writer is alive, so the cluster was only `degraded`.

Rates come from the ingest nodes, as the highest count among a log's replicas. Sequence numbers may have gaps, and a sum over nodes
divided by three is wrong while a replica is down.

Only the histograms use the Prometheus library. It prints `0.0` where the existing metrics print `0`, which scripts compare as text.

## Rotation

| Option | Outcome |
|---|---|
| Store the trusted authorities in the metadata | Not built. A node needs a trusted connection to get the metadata, so one that was down during the change could never return |
| The old authority signs the new key | Chosen. Both kinds of credential accept each other without any state in the cluster. The metadata lists only retired keys, so it only grows |
| Reload `node.pem` in a running node | Not built. The JDK's HTTPS server fixes its context at the start, and restarting one node at a time is already safe |

A retired key cannot be recognized by the issuer's name, because whoever holds it can sign an intermediate authority with any name. Nodes
check the signatures up to an authority that is not retired.

To learn whether a revocation would cut off a node, the command applies it to its own connections first, and sees who still answers.
