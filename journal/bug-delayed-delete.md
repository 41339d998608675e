# A delayed `DELETE` removed a recreated subscription

It was a model-written lead, which a test on real processes confirmed.

**Symptom.** A client repeated an unanswered `DELETE`, and created the subscription again. The first request then arrived and deleted it, so the sink no longer kept its unread records.

**Cause.** The [stamps of calls](bug-delayed-calls.md) begin at the gateway, for which the delayed request was a new call.

**Fix.** The leader notes when each name's deletion was last requested. The gateway refuses a request that [may have been sent](bug-fenced-request-runs-again.md) before then.
Its call carries a token of that deletion, so a later deletion or another leader refuses it too.

**Rejected.** Comparing with the creation would refuse a first `DELETE` on any idle connection.

**Cost.** One round trip, and a new call. A connection that was idle during a deletion of that name, or an election, gets one 503.

**Not fixed.** A delayed `PUT` or read creates a deleted subscription again. That loses nothing, and the same check would add a round trip to each of them. `delayed-commit-recreates-subscription` is expected to fail.

**Test.** `DelayedRequestTest.deletionThatItsRetryHasOvertakenKeepsARecreatedSubscription`.
