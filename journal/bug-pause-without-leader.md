# Outputs placed `none` stayed paused without a controller leader

**Cases.** `replacement-pause-outlasts-timeout`. An independent, model-run test of replacements found it.

**Symptom.** If the controllers lost their majority during a switch, no output resumed at `--timeout`.

**Cause.** Only the leader applied the timeout.

**Fix.** In the phases `PAUSING` and `DRAINING`, a replica of mode ARRIVAL lifts its limits at the timeout and reports
no more for that switch. It is then a replica that has missed the pause: the activation needs two final checkpoints, and
a surplus in a closed log cancels it.

**Rejected.** Resuming in the phase `CHECKPOINTING` is not possible. The controllers close the output logs there, and
only a leader can open them. The activation may also have been committed without reaching the replica, so its next
checkpoint would delete the one that the new version needs. The other modes emit at steps or cuts, which must end at the
barrier.

A second review confirmed this. After its final report, a replica cannot tell a leader that died before the activation from one that committed it, started
the new version on other nodes and then died. In the second case its output would be delivered twice. Only a quorum can decide between the two, as in any
atomic commit. Moving that decision and the opening of logs from the controllers to the ingest nodes would be a new protocol, and was not attempted.

A third review, by reasoning only, rejected two further designs. If replicas presume the activation at the timeout, they contradict a leader that
committed a cancellation and reopened the old logs. If the activation is committed before the final checkpoints, a failed checkpoint or codec check can no
longer cancel it, and the new shards still need a leader to open their logs. Each design only moves the interval in which the loss of the majority blocks.

**Cost.** None.

**Test.** `ReplacementTest.confluentOutputResumesAtTheTimeoutWithoutControllers`.

**Still open,** with an expected failure in `system-tests/known-bugs`: `checkpointing-pause-outlasts-timeout`.
