# A sequencer that could not read its input was never replaced

Found by an independent, model-run test of the core. Case: `cut-off-sequencer-is-not-replaced`.

**Symptom.** The active sequencer lost its links to the ingest nodes between two events. No ordered output appeared until the links returned, although the standby reached every node.

**Cause.** A writer stopped its heartbeats only while it had uncommitted entries. A sequencer without input appends none.

**Fix.** The sequencer also stops a stage's heartbeats if, for 10 s, fewer than two replicas of an input log or of its last cut answer although more are live.
It keeps writing until it is fenced. It then has the last rank for 2 minutes, so two sequencers that are cut off do not alternate while a third could work.

**Cost.** If no sequencer reaches all inputs, the stage changes its sequencer about every 10 s.

**Test.** `PartitionedSequencerTest`.
