# A delayed `DELETE` removed a recreated subscription

It was a model-written lead, which a test on real processes confirmed.

**Symptom.** A client repeated an unanswered `DELETE`, and created the subscription again. The first request then arrived and deleted it, so the sink no longer kept its unread records.

**Cause.** The [stamps of calls](bug-delayed-calls.md) begin at the gateway, for which the delayed request was a new call.

**Fix.** The leader notes when each name's deletion was last requested. The gateway refuses a request that [may have been sent](bug-fenced-request-runs-again.md) before then.
Its call carries a token of that deletion, so a later deletion or another leader refuses it too.

**Rejected.** Comparing with the creation would refuse a first `DELETE` on any idle connection.

**Cost.** One round trip, and a new call. A connection that was idle during a deletion of that name, or an election, gets one 503.

**Test.** `DelayedRequestTest.deletionThatItsRetryHasOvertakenKeepsARecreatedSubscription`.

## A delayed commit or read recreated a deleted subscription

**Symptom.** In `delayed-commit-recreates-subscription`, the subscription returned after its `DELETE`, and retained its sink for good.

**Fix.** The gateway first opens a subscription without creating it. If it is absent, the creation passes the same check as a deletion, and carries the same token.
A gateway fetches the time of its own deletion before it answers, so the next request on that connection is admitted whatever the controllers' latency.

**Cost.** Two more round trips for a creation, one for a deletion, and a component of `GetSubscription`. A connection that was idle during the deletion, or an election, gets one 503 when it creates the subscription.

**Test.** `DelayedRequestTest.requestThatADeletionHasOvertakenCreatesNoSubscription`.

## A delayed commit advanced a recreated subscription

**Case.** `delayed-commit-advances-recreated-subscription`, from an independent, model-run test of the previous fix.

**Symptom.** A `PUT` of a cursor arrived after the subscription was deleted and created again. The new subscription skipped all its records.

**Cause.** The gateway compared a request with the last deletion only if the subscription was absent.

**Fix.** Each `PUT` with a cursor passes that check, after it has opened the subscription. A deletion after the check makes the commit conflict.

**Cost.** One more round trip for each HTTP commit. A connection that was idle during the deletion, or an election, gets one 503 when it commits.

**Test.** `DelayedRequestTest.commitThatADeletionHasOvertakenDoesNotAdvanceARecreatedSubscription`.
