# A leader without links to some nodes or clients blocked producers

Found by an independent, model-run test of the core. Case: `cut-off-leader-blocks-log-recovery`.

**Symptom.** Only the controller leader lost its links to two ingest nodes, or to a client. No producer could open, and no window closed, until the links returned.

**Cause.** Reports and metadata took the relay tree around the cut, so all nodes stayed live and the leader kept leading. Calls and log recovery used only the direct link.
So did segment checks, requests for marks and a replacement's barrier reports.

**Fix.** Another controller forwards a copy of each of these while the direct link does not answer. The receivers already tolerated duplicated and reordered messages.
A transfer of leadership was rejected: there may be no controller that reaches everyone, and one client's link must not unseat a leader.

**Cost.** Seven message types, and up to two probes a second on each link that carries such messages. A leader that is too slow to answer gets two copies of each retry.
An answer of more than 32 MiB is not forwarded.

**Test.** `PartitionedLeaderTest`.
