# A barrier right after a restart missed acknowledged events

**Case.** `upgrade-barrier-misses-log-tail`. An independent, model-run test of the upgrade fixes found it.

**Symptom.** The last events that 0.1.0 had saved with the key -0.0 formed a group of their own after the upgrade. A manual replacement right after a restart
had the same gap: the new version processed events that were acknowledged before the restart.

**Cause.** The barrier is the maximum of the known offsets. Restarted ingest nodes do not know that the tail of an open segment is committed until the
log is recovered or its writer rolls it, and the switch did not wait for that.

**Fix.** Neither the pause nor the choice of the barrier happens while fewer than two replicas of a source log's open segment are live in the incarnation
with which the segment began (`BarrierSelector.findUnrecoveredLog`).

**Cost.** A switch after a restart waits some seconds for the logs of stopped producers. While such a log cannot be recovered, a replacement is cancelled after
2 minutes, and names the log.

**Test.** `BarrierAfterRestartTest`, for the upgrade and for a manual replacement.
