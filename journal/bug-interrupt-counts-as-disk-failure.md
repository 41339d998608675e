# An interrupted write stopped a controller

Found by CI: `RatisConsensusTest.randomAbsencesLoseNothing` failed once on a loaded machine.

**Symptom.** A controller stopped with "the controller's storage failed: ClosedByInterruptException" while the others restarted.

**Cause, from the code.** A session that ends closes its Ratis server, whose threads are interrupted. A file operation in progress then fails, and the state machine reported that as a failure of the disk. The log did not show which operation it was.

**Fix.** That exception no longer stops the node. It still reaches Ratis, so the write is not acknowledged.

**Test.** Only the test above, which rarely hits the race. No test forces it.
