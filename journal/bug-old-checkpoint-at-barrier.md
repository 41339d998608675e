# An idle shard handed over a checkpoint of release 0.1.0

**Cases.** `upgrade-replacement-stops-idle-shards`. An independent, model-run test of upgrades found it.

**Symptom.** After an upgrade, `deploy --replace` stopped every shard that had had no input since: "the engine's
snapshot has version 2".

**Cause.** A checkpoint counted as final if its offsets were those of the barrier. That of 0.1.0 identifies state by
position, so only the plan that wrote it can read it.

**Fix.** A manifest says whether its snapshot has named sections. At a barrier, a shard rewrites any other checkpoint.
New shards also refuse one from a replica that missed the switch, unless an earlier release activated the version.

**Rejected.** Reading the old format at the handover would need an engine of the old plan on each new shard. A cluster
that release b34eadf1 has already stopped in this way is therefore not repaired.

**Cost.** One more checkpoint for an idle shard after an upgrade. New fields in the manifest and the handover record.

**Test.** `ReleasedReplacementTest`, with the stopped cluster.
