# Thousands of opening producers unseated the leader

Seen in a run with 4,200 producers on separate machines.

**Symptom.** The leader changed six times there. On one busy machine, with each controller confined to one core, it changed once in one run.

**Cause.** Raft's heartbeats pass through the node's event loop, which handled all calls that had arrived, or all committed commands, in one iteration. The profile was flat, so no single handler was at fault.

**Fix.** `TimeSlicedExecutor` yields the loop after each 10 ms of calls or commands. A repeated copy of a waiting call gets `CallPending`. The leader then stayed in three of three runs, and all producers had opened within 6 s.

**Cost.** None measured.

**Test.** `CallDispatcherTest`.
