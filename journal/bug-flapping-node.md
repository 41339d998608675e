# One flapping node blocked all moves in its zone

A model-run review suspected it, and a simulation confirmed it: a dead worker kept its replicas for as long as another node of its zone restarted every few seconds.

**Cause.** No replica leaves a dead node within 10 s of the return of any node of its zone, and each return started that period again.

**Fix.** A node that has already returned in the last 30 s does not start it. It costs nothing.

**Test.** `PlacementTest.aFlappingNodeDoesNotBlockTheMovesOfItsZone`.
