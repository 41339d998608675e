# A join dropped the rest of a sliced chunk

**Case.** `join-drops-rest-of-chunk`, found by an independent, model-run test of the core. No release has this bug: it came with the slicing of chunks (72982ae1).

**Symptom.** One `produce` of 1,000 payments with 100 matches each, and then 20,000 with one, gave 68,100 pairs instead of 100,000. Replicas that had dropped other rows then stopped with a mismatch.

**Cause.** `UnorderedDriver.processChunks` takes chunks until one cannot be merged, and then applies both. The first could remain unfinished, and the second replaced it as the open chunk. The only test of the slicing sent one batch.

**Fix.** The second chunk's rows queue behind the open ones, and the completed frontier stays before both.

**Rejected.** Leaving the second chunk for the next call: it has left the feed's queue, and a restart of the feed would then deliver it twice.

**Cost.** None.

**Test.** `JoinSlicingTest`, which got 910,100 of 960,000 pairs without the fix.
