# A gateway's restart expired its producers 60 s early

Found by an independent model-run test, and kept as the reproduction gateway-restart-expires-producer.

The `session_timeout` of an HTTP producer starts 60 s after its last request. Only the heartbeats of the gateway's idle session implemented those 60 s.
After a restart of the gateway, a producer that paused for 35 s was expired, and its next event was refused as late.

The leader now applies the 60 s itself, to each member whose log a gateway has last opened (`ProducerRecord.hasProxiedWriter`, from feature level 5).
It takes the last join or commit as the last request. A new leader does not know that time, and takes the earlier of its own start and the last contact.
Self-sealing sources are exempt, because their members lose nothing by an expiry.

Cost: windows wait as long for the clients of a crashed gateway as for those of a live one. An election can add up to 60 s.

The test is `GatewayCrashTest`. `SilentMajorityTest` and `WithdrawnJoinTest` imitated the end of an idle session by aborting it at once. They now let the 60 s pass, as a gateway does.

## A session from before the end of an upgrade

An independent model-run test (`session-from-before-finish-expires-early`) showed that a session that stayed open across `cluster upgrade --finish` lacked `hasProxiedWriter`, and expired early once.
For the same reason, a replacement did not fence it.

Such a writer now asks the leader for roll advice when it sees level 5. The leader advises a roll while the stored flag differs from the session, and a roll stores it, as an opening does.
Ending the gateway's held sessions was rejected: it stops their heartbeats while the flag is still false, which expires an idle client early without any restart.
Treating every earlier log as a gateway's would add 60 s to the timeout of Java producers.

Cost: one roll for each held session, spread over 2 s. A gateway that crashes within those 2 s still behaves as in 0.4.0.
The test is `GatewayCrashTest.sessionFromBeforeTheFinishedUpgradeExpiresOnTime`.
