# Names that send one HTTP request hold every window open

**Still open,** with an expected failure in `system-tests/known-bugs`: `single-http-requests-stop-windows`. An independent, model-run test of the core found it.

**Symptom.** Two new names each posted one event beside one declared producer. Neither expired, and no window closed. Nothing is lost.

**Cause.** The gateway keeps an idle session for 60 s, which the controllers count as contact. Each name thus becomes established, and the silent ones form a majority, for which no timeout runs.

**No fix was tried.** Counting only members that have sealed would undo [the rule for a silent majority](bug-silent-majority.md) for producers that seal rarely. The controllers would have to store that a gateway holds a session, and establish such a member by its requests alone.

**A related lead, not isolated.** `ShortSessions.restoreJoinTimes` lets a new leader count ended short sessions as established if they joined long before the last membership change. In one run, 34 silent members stayed beside five live ones.
