# A shard with 44 partitions waited for more heap

Seed 363 of the cluster simulation hung on one commit, with the alarm "open windows fill half the heap".

**Cause.** The [last limit on window state](bug-window-limit-deadlock.md) is twice the memory budget. That seed has a budget of 1 KiB to force spills, so four empty windows exceeded it. The shards did not read a late producer's log, which therefore got no journal space and never reached its seal. A real node's budget follows from its heap, so there the alarm is true.

**Fix.** A shard with at most 1 MiB of window state never waits at a full journal. The seed then passes on that commit.

**Wrong guess.** The alarm was not stale. But it could be: its flags are set while a step is pending, and are not updated while an output lacks credit. It now tests the heap itself. That was found by reading, and has no test.

**Rejected.** Always reading the log that holds back the seal would let one producer exhaust the heap.

**Cost.** Simulated seeds with small state no longer reach that wait. `oneWindowThatExceedsBothHeapAndJournalRaisesAnAlarm` does.

**Test.** `WorkerBackpressureTest.smallWindowClosesAtAFullJournalUnderAnyMemoryBudget`.
