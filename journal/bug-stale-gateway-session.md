# A gateway's open session dropped a field that a replacement had added

Case: stale-gateway-session-drops-added-field, from an independent model-run test.

A gateway that was cut off during a replacement acknowledged an event and saved null for its new field. It compared its held session
with its own metadata, and both were outdated. A changed `unit`, `time_zone` or `path` had the same gap. It also answered 404 for a source or sink that the replacement had added.

The opening of a log now stores whether a gateway holds it (`ProducerRecord.hasProxiedWriter`). A replacement that changes a source's input
closes those logs before its activation, and admits no gateway meanwhile. A gateway's calls name the input revision of their session, and the leader
refuses an earlier one. The gateway then opens a new session and parses the body again. A request without a valid record appends an empty entry, so that it
notices the fence too. A name that the local metadata lacks is looked up at the leader, and without one the answer is 503.

Options that were rejected without being built:

- Asking the leader when a body has an unknown member misses a changed `unit`, and makes such producers depend on the controllers.
- Closing the logs of all producers needs no stored fact, but pauses Java producers and imports too.
- The existing `isProxied` is stored by the join, which may never be followed by an opening, and only for new undeclared names.

Cost: HTTP requests to a changed source wait while the old version writes its checkpoints. The fix needs feature level 5, so the gateway's own comparison stays for level 4.
A CSV header that only the new definition accepts still gets 400 from a gateway that is cut off; nothing is saved then.

Tests: `SourceReplacementTest.changedInputFencesOnlyTheSessionsOfGateways` and `noGatewaySessionThatOpensDuringAReplacementKeepsTheEarlierInput`.
