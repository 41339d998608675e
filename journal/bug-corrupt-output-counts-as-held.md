# A replica with corrupt output still counted as healthy

A model-run review suspected it, and a simulation confirmed it. A running worker that had dropped a corrupt output entry reported no repair, so a
drain, a move or a disk replacement could remove one of the two remaining copies.

**Cause.** `ComputedLog.isComplete` was computed once, at the start.

**Fix.** It is false while a committed entry that was found corrupt is missing. The replica keeps voting.

**Cost.** Its checkpoint does not count for truncation during the repair.

**Test.** `RecoveryTest.replicaThatFindsACorruptEntryReportsARepairUntilItHasFetchedIt`.
