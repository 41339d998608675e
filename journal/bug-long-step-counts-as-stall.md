# A long step counted as a stall

**Symptom.** A rolling aggregate had 16 million keys on workers of 256 MiB. The last seal expired all of them in one step of 40 s, and `consume` failed with `the pipeline has made no progress for 30000 ms`, without the last hour's rows.

**Cause.** A replica's progress was its steps, input and output. A step that only expires or sorts stored state changes none of these until it ends. The stall alarm had the same gap.

**Fix.** A replica reports the slices of its steps, which it runs only while it waits for nothing. They count for `waitUntilProcessed` only until the awaited step is applied.

**Rejected.** The replica's busy time, which also rises while it reads later input that it cannot commit.

**Test.** `ProcessedInputTest.longStepIsProgress`.
