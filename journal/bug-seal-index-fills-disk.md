# The index of stored keys filled a worker's disk

**Found by** a model-run review of the code, and then shown in a simulation.

**Symptom.** A worker had 200,000 stored keys in 3.6 MB, and 3 MB free. The fourth seal of a key range took all of it.

**Cause.** `StoredSealIndex` wrote its temporary store without a test of the free space.

**Fix.** The index only saves scans. Its build is abandoned unless it leaves as much spill space as it has taken, and is tried again after three more steps. Later additions belong to an eviction, which tests the space.

**Cost.** On a short disk each such step scans the window, and every fourth writes a part of the index in vain.

**Test.** `SealIndexSpaceTest`.
