# The leader's wrong clock closed a source

An independent model-run test found it with `libfaketime`. One member had expired, and the other had sealed everything. The leader's clock was a day ahead for 4 s. The source was then closed until the next day,
and the returning producer's current events were refused for good.

**Cause.** Only self-sealing sources used `ClusterClock`, the leader's time within a second of the nodes' median. The limit for an expired member, and the floor of a joining one, used the leader's own clock.

**Fix.** Both use `ClusterClock.getClosableMillis`.

**Cost.** After an election, a source with an expired member closes nothing until most nodes have reported their clocks.

**Test.** `ProducerSetTest.expiryClosesNoTimeByTheWrongClockOfTheLeader`.
