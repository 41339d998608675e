# No leader after a restart beside a silent controller

Found by an independent, model-run test on separate machines. Case: `N16`.

**Partly open.** The window has shrunk from 10 s to 2 s, plus an election if the silent one led.

**Symptom.** One controller fell silent, and a second restarted 8 s later. None led until the first was replaced.

**Cause.** Two controllers may found a group only once the third has been [removed as a voter](absent-replicas.md), and a silent one was removed after 10 s.

**Change.** It is removed after 2 s, when the status shows it as down.

**Why the rest cannot be fixed.** A is silent, B has restarted, and C has kept running. In one run, A is dead. In another, A was only cut off from C, committed a command
with B, and is now cut off from both, while B has returned on a copy of its disk from before that command. Both runs are inside the fault model, and B and C have the same disks and
messages in both. Continuing loses the command in the second, so they must wait in the first too. Only a removal that precedes B's restart rules the second run out, and silence takes time to detect.

**Cost.** A controller that is silent for 2 to 10 s now has to join again, which takes up to 5 s after its return. If one of the other two fails until then, the group waits for that one's restart.

**Test.** `ControllerLinksTest.givesASilentControllerTwoSeconds` replaces the test of 10 s. `system-tests/known-bugs/restart-beside-silent-controller` is expected to fail; its control restarts after 5 s.
