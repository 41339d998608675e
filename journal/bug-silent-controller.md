# No leader after a restart beside a silent controller

Found by an independent, model-run test on separate machines.

**Open.** The window is 10 s, plus an election if the silent one led.

**Symptom.** One controller fell silent, and a second restarted 8 s later. None led until the first was replaced.

**Cause.** Two controllers may found a group only once the third has been [removed as a voter](absent-replicas.md), and a silent one is removed after 10 s.

**Tried and undone.** Removing it after 2 s only moved the window. An independent, model-run test of that change paused a follower for 4 s and then killed the leader.
The follower had not joined again, so none led, where the release elects one (`paused-controller-then-crash-loses-leader`).

**Why it cannot be fixed.** A is silent, B has restarted, and C has kept running. In one run, A is dead. In another, A was only cut off from C, committed a command
with B, and is now cut off from both, while B has returned on a copy of its disk from before that command. Both runs are inside the fault model, and B and C have the same disks and
messages in both. Continuing loses the command in the second, so they must wait in the first too. Only a removal that precedes B's restart rules the second run out, and silence takes time to detect.

Committing only with all voters does not help either: A and B can remove C, and then commit without it. A lease against that removal would pause all commands
for its duration after every single failure, and would make safety depend on clock rates. Neither was built.

**Tried in the model.** `controller_restarts.pml` was changed so that a voter of three that has kept running may found a group with either peer, without a removal.
Spin then finds, at depth 21, a group that commits although it lacks a committed command. The change was not made in the code.

Other witnesses do not tell the two runs apart either: A can acknowledge the command to a client before any other node has seen it. A last message from B to C would,
but a killed process sends none.

**The argument holds for any protocol.** One that continues while C is silent must let A and B commit without a message that reaches C, so the second run exists, whatever the logs or the founding rule hold.
Two deciding sets must therefore share two controllers, one of which may have an old disk. With one silent controller, that needs at least four. Only a bound on clock rates, which the fault model excludes, or further witnesses can replace them.

**Test.** `system-tests/known-bugs/restart-beside-silent-controller` is expected to fail; its control restarts after 15 s.
