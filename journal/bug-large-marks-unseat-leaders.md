# Recoveries of logs with many unclosed seals unseated every leader

Found by a model-run test of the [archive of key seals](bug-key-seal-deadlock.md). It also repeated on the build before that archive.

**Symptom.** Three producers each had 4 MiB of unclosed seals, and all three nodes were killed and started, two or three times. On a busy machine, leaders then changed
every few seconds, and no producer could open for minutes, until the test was ended.

**Cause.** Every 200 ms, a recovery sent the log's record to three replicas, and each answered with its state. Both hold the unclosed marks, so three logs caused up to 360 MiB/s.
The event loops also carry the controllers' heartbeats, so each leader lost its term before it had committed a result. Advice to roll repeated the record in the same way.

**Fix.** A log with 64 KiB or more of marks needs a permit of `RecordSendLimiter` for these messages. Permits cover 4 MiB together, and are granted in order.
One lasts until the log's next commit, or for 2 s, so recoveries that succeed follow each other closely, and a blocked one starves no other.

**Cost.** Such a log repeats a lost request after 2 s instead of 200 ms, and waits 2 s more for each 4 MiB of blocked logs before it. Marks that only the open segment holds
count from the first report on, so the first requests of those recoveries are not limited.

**Test.** `KeySealOrderTest.blockedRecoveriesRepeatLargeMarksAtABoundedRateAndInTurn` allows 24 messages, and counted 498 before the fix. On real processes, the producers opened within 11 s of each of seven restarts.
