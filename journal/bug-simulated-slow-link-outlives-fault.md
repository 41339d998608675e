# A slow simulated link stayed blocked after its fault

**Found by** the simulator (`--slow-nodes`, seed 8100000 at commit 0851d90f): no new total within 60 s, while log recoveries waited for one node.

**Cause.** The simulated network fixes a message's arrival when it is sent. Messages that had queued at the limited bandwidth kept their times after the limit ended, and later ones waited behind them.
In the seed, a fault of at most 12 s blocked that node's links until second 158.

**Fix.** The end of a limit delivers the queued messages at once and in order. Seeds of `--slow-nodes` with such a queue change.

**Test.** `SimulationTest.deliversQueuedMessagesOnceAndInOrderWhenABandwidthLimitEnds`.
