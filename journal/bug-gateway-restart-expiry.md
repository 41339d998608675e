# A gateway's restart expired its producers 60 s early

Found by an independent model-run test, and kept as the reproduction gateway-restart-expires-producer.

The `session_timeout` of an HTTP producer starts 60 s after its last request. Only the heartbeats of the gateway's idle session implemented those 60 s.
After a restart of the gateway, a producer that paused for 35 s was expired, and its next event was refused as late.

The leader now applies the 60 s itself, to each member whose log a gateway has last opened (`ProducerRecord.hasProxiedWriter`, from feature level 5).
It takes the last join or commit as the last request. A new leader does not know that time, and takes the earlier of its own start and the last contact.
Self-sealing sources are exempt, because their members lose nothing by an expiry.

Cost: windows wait as long for the clients of a crashed gateway as for those of a live one. An election can add up to 60 s.

The test is `GatewayCrashTest`. `SilentMajorityTest` and `WithdrawnJoinTest` imitated the end of an idle session by aborting it at once. They now let the 60 s pass, as a gateway does.

**Open.** An independent model-run test (`session-from-before-finish-expires-early`) showed that a session that stays open across `cluster upgrade --finish` lacks `hasProxiedWriter` until its log is opened again.
It can then expire early once, as in 0.4.0. A gateway could end its held sessions when the feature level rises; that was not tried.
