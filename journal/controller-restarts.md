# Restarting controllers

**Problem.** Ratis trusts its disk. If A and B commit while C is down, and B returns on an old disk, B and C elect a leader without those writes. A process cannot tell that its disk is old, so every restart must be treated as a restore. Whether Ratis could be made to do that decided whether it would serve.

**With a live leader** the controller draws a new peer id, starts on an empty directory, and the leader swaps it in with `setConfiguration`. The old directory is deleted only once the new configuration is known to be committed.

**Without one**, these were considered; only the last was built:

| Option | Why not |
|---|---|
| Restart Ratis on the old directories and ids after comparing logs | The votes on an old disk are stale too, and the peer ids of a wiped disk are unknown |
| Copy the most advanced directory to the others | A second transfer protocol next to Ratis's snapshots |
| Propose the old state as the first command of a new group | The state can exceed a log entry |
| Found a one-member group from a snapshot file that holds the old snapshot and log, and let the others join as above | Kept: one path for all restarts |

Three hazards were found on paper:

- Stale answers could let a controller found a group while the old one lives. It founds only after two successive rounds show the same sessions waiting; a session never waits twice.
- A founder that is interrupted leaves a newer-looking directory with older contents. A generation without a command therefore ranks as the log it came from, and takes no command until all controllers have joined.
- The old log may end in uncommitted commands. They reach the metadata only after the new group has formed.

**What the tests found.**

- A joining server failed every snapshot installation, because Ratis expects the state machine's life cycle to be running before it pauses it.
- With five controllers, a group failed to form in two of four runs of random restarts. After a failed admission, a peer that already had the whole log stayed in Ratis's staging for ever: its default appender raises `matchIndex` only when an append extends the log, and an unformed group appends nothing. The leader now appends an empty entry every 250 ms (now 50 ms) while it admits.
- That fix stalled four of four random runs. Ratis times an admission out only when its leader has been idle for an election timeout, which the empty entries prevented. Seal steps would have done the same in production, so a controller that died while joining could never have joined again. The leader now triggers the check itself.
- Six of six runs then stalled again, for a related reason: a leader checks for its majority only while it is idle and admits nobody. When two of three restarted at once, their requests to join kept the survivor leading without a majority, so nobody started the restart protocol. A server now counts as leader only while a majority has answered it within 2 s. Each of the three stalls has a directed test. None lost a write. Afterwards eight runs of 40 rounds passed, three of them with five controllers.
- A node became ready when it had registered, possibly before it voted, so a rolling restart could take out a second voter. Readiness now includes voting.
- On real processes: ten leader kills in a row, half with a wiped disk; the old-disk case above, which stays unavailable until A returns and loses nothing; a restart of all with one disk wiped; a pause of all for 65 s.

**Failover**, with election timeouts of 300 to 500 ms, from SIGKILL until a polling client saw the next step, at a load average of about 50 on 32 cores: 695, 704, 777, 992, 912, 1009, 1147, 1028, 1104 and 1382 ms; after the changes in `controller-cpu.md`, 752, 960, 849, 871, 774, 783, 556, 800, 546 and 1506 ms. This includes the client's own search for the leader. Shorter timeouts were not tried.

## A voter that was removed twice

`RatisConsensusTest.aControllerThatWasRemovedWhileCutOffJoinsAgain` failed once: after the cut-off controller had joined a new group and
another one stopped, none led for 90 s. It did not recur in 200 parallel repetitions, whose joins took at least 340 ms where they were timed. With the data in memory,
joins were faster than the 250 ms between pings, and 2 of 40 failed. The leader still counted the new voter as gone and removed it again.
A join now ends the silence, and 40 of 40 passed under the same conditions.

## A removed leader that never returned

In all three zone cuts of 60 s on separate machines, the former leader did not join again after the heal. The group stayed at two voters, so the next loss of a controller stopped steps for 8 s, until it had restarted.

A removed voter learns of its removal only from Ratis, which answers its request for votes with a shutdown, but only if its log ends before the entry that removed it. A leader that is cut off with its zone still
proposes what that zone's standbys ask for, and can get further than the new leader does in the 10 s until the removal. Cuts of 12 and 15 s had passed by that chance.

**Wrong guess: the length of the cut.** The threaded test passed with 62 s, and hung once the isolated leader proposed 199 values. A voter that hears of a leader for 3 s and gets no append now starts a new session
(`RatisConsensusTest.aRemovedLeaderWithALongUncommittedTailJoinsAgain`). That is as safe as a restart of its process. It has not been repeated on separate machines.
