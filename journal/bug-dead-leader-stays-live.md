# A dead leader's logs rolled late

**Symptom.** After an unrelated change of timing, seed 2 of `AbsentIngestNodeTest` stopped an ordered stage. One node died, a second restarted empty 6 s later, and the recovery of the cut log waited for the first.

**Cause.** The first node had also led the controllers. A new leader gives every node twice the usual 2 s to find it, so the node was recorded as down only after 4.8 s. Writers spread their rolls over another 2 s,
and the cut log still had the dead node as a voter at the second fault. Other seeds had passed by the draw of that delay.

**Fix.** A controller gets only the usual timeout, because a new leader contacts each one at once. Marking it down at once was not tried; after a power loss it would move logs off nodes that are about to start.
The first fix applied only to a host that refuses connections, which left a window of 7 s behind a leader that falls silent. `NodeLivenessTest` covers both.
