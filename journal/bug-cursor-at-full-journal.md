# After a restore, consumers never opened at a full journal

Found by the simulator: `simulate --archive --seeds 22` at 49caf9e2.

**Cause.** A restored shard computes its log again from its checkpoint. A consumer with a cursor from before the restore opens only once it has compared the entry before that cursor.
The journals filled two or three entries short of it, because the subscriptions had not been committed for long. Only those consumers could commit them.

**Fix.** A computed log has credit up to its end at the restore point, while the disk has the space that a recovery of committed entries may use. Skipping the comparison was rejected, because it alone refuses a cursor of a forked history.

**Cost.** After a restore, a journal can exceed its budget by the output between a checkpoint and the restore point.

**Test.** That seed passes with only this change applied to that commit, but later commits have another schedule. Three directed tests, which restored with a smaller budget, passed without the fix.
`RestoredLogEndTest.consumerOpensAtItsCursorAlthoughTheJournalIsFullBeforeIt` fails without it. It also captures the point while the workers recover, so that [the archive lacks the entries](bug-early-log-end.md#after-a-restore).
