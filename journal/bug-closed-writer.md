# An output log waited for an absent ingest node although no worker had died

A model-run test had seen this twice, without a reproduction.

**Symptom.** One ingest node is gone, and a second restarts before the log has rolled. The log stays blocked until the first returns.

**Cause.** Only the writer then knows where the log ends, and it names that end in its next roll. But a live worker closes its writer whenever the replica
starts another run, as after the copy of a checkpoint, which a stall makes likely. The offset was lost with the writer. Whether the two observed cases had this cause is unknown.

**Fix.** A closed writer of an output or cut log sends its committed offset to the leader (`ReleaseLog`). The call is answered when the segment has ended, so
a new leader gets it too.

**Rejected.** Keeping the writer open across runs ties it to an output difference that the new run does not have.

**Test.** `ClosedWriterTest`. Its first version passed without the fix, because it read only the component's output, and the blocked log was that of its errors.
