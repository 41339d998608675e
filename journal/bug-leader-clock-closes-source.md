# The leader's wrong clock closed a source

An independent model-run test found it with `libfaketime`. One member had expired, and the other had sealed everything. The leader's clock was a day ahead for 4 s. The source was then closed until the next day,
and the returning producer's current events were refused for good.

**Cause.** Only self-sealing sources used `ClusterClock`, the leader's time within a second of the nodes' median. The limit for an expired member, and the floor of a joining one, used the leader's own clock.

**Fix.** Both use `ClusterClock.getClosableMillis`.

**Cost.** After an election, a source with an expired member closes nothing until most nodes have reported their clocks.

**Test.** `ProducerSetTest.expiryClosesNoTimeByTheWrongClockOfTheLeader`.

## One fast machine outvoted the others

A later independent model-run test had three machines of four nodes each, one of them 20 h fast. When the workers of the other two restarted, a source with assigned times closed 20 h ahead, for good.

**Cause.** Each live node had a vote, although the nodes of a machine share one clock.

**Fix.** The median is taken over each host's nodes, then over each zone's hosts, and then over the zones. Zones count because containers on one machine have different host names.
It needs reports from two hosts and two zones, if the live nodes and the controllers have as many. The earlier of two medians is then never a single fast clock.

**The fix stopped the clock.** An independent test of it put two controllers in one zone, and killed the third. The next leader waited for a report from the dead zone, so a source with an assigned time admitted no writer.
Controllers that are not live now count only until a majority of them has reported.

**Cost.** With two zones left, a slow machine that is alone in its zone delays what closes by the clock.

**Test.** `ClusterClockTest`.
