# The status used the cluster file of the leader's start

Found by an independent, model-run test of the operator's tools. Case: `status-uses-stale-cluster-file`.

**Symptom.** A node that was removed from the file still had "never joined", and one that was added and never started was not listed.

**Cause.** A controller read the declared nodes once.

**Fix.** The leader reads its cluster file for each status, and keeps the last valid nodes while the file is being edited.

**Rejected.** Taking the nodes from the command's file. The metrics and the status page have no such caller, and would have stayed wrong.

**Cost.** One small file read for each status.

**Test.** `EditedClusterFileTest`.
