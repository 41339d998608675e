# A record that never succeeded counted as processed

Found by the simulator: `simulate --poison --seeds 7002555` at 2755451e. The seed passed on later code only because its schedule had changed.

**Symptom.** All replicas of a `CW` component refused `skip-record` for a record that had failed in every run: "The shard has processed it before". No output was wrong.

**Cause.** Of two equal records, the first was delivered and the second failed. After the skip, the replay failed on the first, so the skip moved to it. That is valid, because the result depends only on the number of equal records.
But the committed row then stems from the second record, which lies beyond the committed frontier. The verification of a later failure replayed only up to that frontier, missed the row, and blamed the later record.

**Fix.** If rows are missing at the frontier, the verification continues to the count points of the skips, which include every record that a skip can have freed. It still omits the failed record, so output that needs it is still detected.

**Test.** `MovedSkipTest`. `UnorderedSkipTest.secondSkipIsRefusedIfTheFirstHasMovedToADeliveredRecord` shows the refusal that must stay.
