# Open: an upgrade from 0.1.0 splits the key -0.0

**Cases.** `upgrade-splits-negative-zero-key`. An independent, model-run test of upgrades found it.

**Symptom.** Events with the `float64` key -0.0 from before and after the upgrade form two groups.

**Cause.** Clients now turn -0.0 into 0.0, but the state and the logs of release 0.1.0 keep it.

**Designs, none of them implemented.** Normalizing restored keys and old logs changes replayed output, which stops the
replicas, and two custom states under both zeros cannot be merged. Keeping -0.0 in clients while the old rules are
active would split the same key for every such deployment that release b34eadf1 has already continued. Merging the keys
at a barrier comes after events that the old rules have already processed.
