# A sequencer that was cut off from the controllers was never replaced

Found by an independent, model-run test of an [earlier fix](bug-partitioned-sequencer.md). Case: `sequencer-without-controllers-is-not-replaced`.

**Symptom.** The active sequencer lost its links to all controllers. Until they returned, a new producer's events were not ordered, and no window closed behind the stage.

**Cause.** The sequencer takes its logs and seal steps from its metadata, which no longer advanced. All logs that it knew answered, so it kept sending heartbeats.

**Fix.** A live standby ignores the heartbeats of a sequencer that the controllers record as down, and takes over.

**Cost.** A standby whose own metadata is outdated may take over from a working sequencer. Fencing keeps that safe.

**Test.** `PartitionedSequencerTest`.
