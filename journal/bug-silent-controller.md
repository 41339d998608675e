# No leader after a restart beside a silent controller

Found by an independent, model-run test on separate machines.

**Fixed for the restart of a process** by the [session memory](#the-session-memory). **Open after a reboot**, within 10 s, plus an election if the silent one led.

**Symptom.** One controller fell silent, and a second restarted 8 s later. None led until the first was replaced.

**Cause.** Two controllers may found a group only once the third has been [removed as a voter](absent-replicas.md), and a silent one is removed after 10 s.

**Tried and undone.** Removing it after 2 s only moved the window. An independent, model-run test of that change paused a follower for 4 s and then killed the leader.
The follower had not joined again, so none led, where the release elects one (`paused-controller-then-crash-loses-leader`).

**Why no fact on a disk can fix it.** A is silent, B has restarted, and C has kept running. In one run, A is dead. In another, A was only cut off from C, committed a command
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

## The session memory

The argument assumes that B has only its disk. As for [ingest nodes](vote-memory.md), the memory of B's machine tells the two runs apart, and a copy of the disk does not roll it back.

| Option | Result |
|---|---|
| B resumes its Ratis server on the old directory | Not built. It needs Ratis's recovery, which nothing else uses, and a record of the terms and votes too |
| **B and C found a group, as the last two voters do** | Chosen. It adds one condition to `RestartPoll` |

Before a session sends a Raft reply or processes one, `SessionMemory` records the greatest entry that it has exchanged, and the two other voters. Every commit of three voters needs B or C.
So once both sessions have ended, A commits nothing more, and the more advanced of their logs has every committed entry. They found a group if:

- each one's stored log is that of the recorded session, and reaches the recorded entry;
- each lists the other's session among three voters, outside a change of the voters;
- A has been silent for a whole round of 2 s;
- one of the two processes has kept running. The model does not need that, but it leaves restores and restarts of the whole cluster as they were.

A start of the next server erases the record, so it founds one group at most.

**Wrong guess: a pair may also found during a change.** If A falls silent just before B is killed, the leader C appends B's removal, which cannot commit. Allowing that configuration is unsafe: had A led and committed it,
A would hold a claim to found a group with C alone, also after C has returned on an old disk (`PAIR_DURING_REMOVAL`). Instead, the leader now removes a voter only once a majority has replied since it was found gone.

**Model.** `controller_restarts.pml` has the memory, and lets the lossy node run on another machine and return to its outdated memory. It holds in 8.3 million states. Its first version had a counterexample, because a former leader counted toward a change of the voters without a reply. In Raft it must answer the new leader, and records its votes then.

**Costs.** A write of 64 bytes to a tmpfs for each append, and a file there until the next reboot. The removal of a dead voter takes 250 ms longer.
C ends its session for the pair, so if B dies for good during the founding, A and C wait for B, where they could have elected a leader after A's return.

**What still waits for A.**

- B's machine has rebooted, B runs in a new container, or its disk lacks an acknowledged entry. The argument above covers these.
- B or C restarts again during the founding, both have restarted, or the voters were changing when A fell silent.
- B was the leader, and was killed between sending an entry and writing it.
- C still leads when B returns, as it may with slow disks or links, and begins to admit B. No test has shown this.
- The cluster has feature level 4.

**Tests.** `SilentControllerTest`, and in `RatisConsensusTest`, `aRestartBesideASilentControllerKeepsALeader` and `anOldDiskBesideASilentControllerFoundsNoGroup`.
`system-tests/known-bugs/reboot-beside-silent-controller` is expected to fail; its control restarts only the process.
