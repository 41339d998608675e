# Each restart used up one file of the disk budget

Found by an independent, model-run test of the logs. Case: `restarts-fill-journal`.

**Symptom.** After eight restarts, a journal with 800 live bytes was full.

**Cause.** A start begins a new file, and the budget counts whole files. Only written bytes counted as garbage, so compaction never started.

**Fix.** The unwritten part of a file from before the start counts as garbage.

**Rejected.** Counting the rest of every file. With large records, a copy leaves the same rest, and compaction would never end.

**Cost.** None.

**Test.** `JournalRestartTest`.
