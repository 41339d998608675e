# A restored copy took over the original's nodes

Case: `restored-copy-takes-over-original-nodes`, from an independent, model-run test of the operator's tools. A backup was started at other
addresses beside the running cluster. The original's workers followed the copy's leader, applied its seal step, and delivered a wrong count.

**Cause.** Addresses in the restored metadata replaced those of the cluster file, and the copy has the original's credentials and node ids.

**Fix.** `NodeAddresses` dials the address of the cluster file first, and the registered one only after a failure. Each hello lists the
controller addresses that its sender knows from cluster files. A connection to a registered address is closed, before the other end
uses it, unless the two lists overlap.

**Rejected.** Comparing histories: at first the copy looks like a node that lags. Requiring an overlap on every connection: it would
refuse proxies and files that spell a host differently, and only a learned address can cross into another copy.

**Cost.** A longer hello. A node that has moved is reached one failed dial later.

**Test.** `RegisteredAddressTest`.
