# A founder that restarted blocked its only partner

Case: `second-voter-restarts-twice`, from an independent, model-run test of the logs. With one of three controllers gone, a second
was killed again while it founded the new group. No leader was elected any more.

**Cause.** The survivor had begun to join the dead founder. It noticed a partner's restart only through its Ratis configuration,
which a joining session does not have yet.

**Fix.** The session remembers the founder that invited it, and ends when that node asks under another session. It then waits with its
earlier `partnerId`. Storing `partnerId` on disk was rejected, because a disk may be old.

**Cost.** None.

**Test.** `RatisRecoveryTest.aFounderMayRestartBeforeItHasAdmittedItsOnlyPartner`.
