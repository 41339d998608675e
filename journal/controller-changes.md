# Changing the set of controllers

**Problem.** The cluster file fixed the controllers. A fourth one registered but could never vote, and the cluster stayed degraded after its removal. Five controllers are the only remedy for
[a restart beside a silent one](bug-silent-controller.md), and a cluster of three could not get there. Ratis changes voters already. The difficulty is the [restart without a majority](controller-restarts.md):
it compares the disks of *all* controllers, and now the meaning of "all" is itself on disks that may be old.

| Where the set comes from | Result |
|---|---|
| Each node's cluster file, edited by the operator | Rejected. Two nodes with an old file and one old disk found a group that lacks commands |
| The last Ratis configuration in the log | Rejected. The leader removes a silent voter, and that node's disk must still be compared, so voters are fewer than members |
| The registered nodes with the role | Rejected. A first start has voters that have not registered, and a drained node must not be awaited |
| A record in the metadata, read from the most advanced log | Built |

**The argument.** Suppose that a log is the most advanced among the members that it names, and lacks a committed command. Take the first one. The log names the set under which that command was committed, or that set with one
uncommitted change. The command's voters were members, more of them stored it than may have old disks, and so one present disk is more advanced. This needs "every voter is a member". An addition therefore commits
the member first. A removal takes three steps: mark as leaving, which ends admissions; remove the voter; remove the member.

Declared controllers that the log does not know are polled too, although they do not vote. Without that, a single controller that has grown to three, and returns on its first disk, would found a group alone.

**The interface** is that of other nodes: start one to add it, drain one to remove it. A separate command would have left `drain` with two meanings. A drain takes effect only once three others vote, so a cluster of three behaves as before.
A leader that leaves transfers its leadership first; removing itself would cost an election timeout.

**Clients** without calls or metadata, such as a steady producer, would not notice that every controller they know has gone. Pushing the set needs a list of connections on each controller. Instead a client asks one controller in turn every 2 s, and gets an answer only after a change.

## Evidence

`controller_changes.pml` checks the argument for five nodes and one old disk, and finds a counterexample without each of its three safeguards. It omits uncommitted entries.

`ControllerSimulationTest` covers those. It runs the real session logic, polls and voter management in virtual time, over a small Raft in place of Ratis. For that, `RatisConsensus` was split: `Phase` lists its states, and `RaftHost` and `RaftMember` hide Ratis.
Each seed has 80 faults and changes among up to eight controllers, with an old disk and an outdated cluster file.

**What it found.** 4 of the first 60 seeds never formed a group, and none lost a command. A joining session has applied nothing, so it took the set from the only waiting node that answered: a removed one, whose log listed the founder as removed.
It concluded that no member leads, and restarted, which ended the founding. A session now keeps the newest set that it has heard of. 250 seeds then passed.

`ControllerChangeTest` replaces all three controllers on real processes, one of them dead, and then restarts the new ones with one empty disk.
