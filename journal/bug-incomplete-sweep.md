# A complete sweep of a table could end before its last slot

**Found by** an independent, model-run review of the code. Shown on a table in a test, not on a cluster.

**Symptom.** With 49,153 partitions in spilled windows, `TableSweep.advance(1)` visited none. A replacement then leaves the surplus candidates
and the cutoff of a `top` unsettled, or keeps expired state in the last slot.

**Cause.** The round ended when the shares of its slices, subtracted from 1, reached 0. Their sum could still be just below 1, and spilled
windows are visited only at exactly 1. That holds for 65,670 of the sizes below 400,000.

**Fix.** A complete round ends only at position 1. It costs at most one more slice.

**Test.** `SpilledWindowRestoreTest.completeSweepVisitsSpilledWindows`.
