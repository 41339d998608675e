# `hasCaughtUp` missed a record that one replica had delivered

Case: `caught-up-misses-delivered-record`. Found by an independent, model-run test of the clients.

**Symptom.** Two workers received no votes, while the third received theirs. A sink `GET` returned a window's record, and later ones
answered 200 without it.

**Cause.** The [first fix](bug-caught-up.md) took the higher committed offset of two replicas. A quorum stores an entry, but one replica
that knows of the commit suffices to deliver it. Written logs had the same gap when the writer's commit notice reached one replica.

**Fix.** A replica also reports how far it may have acknowledged. The highest committed offset is the end once it covers what two
replicas had stored, or once all three have answered.

**Rejected.** Taking the stored offset as the end: the recovery of a written log can discard those entries, and the consumer would never catch up.

**Cost.** With one replica down, an opening under load needs a second round of requests, 20 ms later. If the writer and the controllers
are down too and an entry is undecided, the consumer catches up only after the recovery.

**Test.** `ConsumerBoundsTest.doesNotCatchUpBeforeAnEntryWhoseCommitOnlyOneReplicaKnows`, for both kinds of log.
