# A delayed copy of a call took effect again

Cases: `delayed-admin-call-applied-twice`. Found by an independent, model-run check of client histories; a model-run review added joins and the creation of subscriptions.

## How it showed

A completed removal arrived again in a later term. It deleted a new subscription with its unread records, and removed a producer that had rejoined.

## Cause

A leader recognized repeated calls only within its term and its cache. Keeping the cache across terms would not help: the first leader never saw the call.

## Fix

Every call carries a stamp of the leader: a random id of the term and a count of calls. The leader refuses any stamp since which it may
have missed or forgotten the call. Only a caller that still waits repeats it with the new stamp, so no call runs after its answer.

Such a repetition may follow an attempt that took effect and lost its reply. Changes of membership and deletions of subscriptions
therefore also carry their first stamp, and fail with `UNAVAILABLE` if their target has been written since.

## Cost

One more round trip for a client's first call in a term, and for each of those two calls. The wire format changed.

## Test

`DelayedCallTest`
