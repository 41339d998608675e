# A commit did not name the state that it replaced

Cases: `commit-moves-back-within-entry`, `second-committer-gets-no-conflict`. Found by an independent, model-run test of
the clients.

## Symptom

A delayed commit moved a subscription back by 400 records within one log entry. Two consumers that kept pace committed
the same 20 records without a conflict. A consumer that followed a closed one often got a conflict.

## Cause

The controllers compared only entry offsets, and a consumer took an equal revision and cursor for its own retry. An
opening could overtake the pending commits of its predecessor. A commit could also advance a subscription that had been
deleted and created again.

## Fix

A subscription stores the random id of its last committer, or of its creation. A commit applies only after one of the
same consumer, or after the one that the consumer names. The consumer therefore knows the stored cursor, and refuses one
that is behind it by a row. An opening waits for the commits that its client has sent or the leader has received. After
reporting a conflict, a consumer names the other's commit, so each further interleaving is reported too. An HTTP commit
that overlaps its own retry succeeds if the stored cursor equals its own.

## Alternatives

Row counts in the stored record would leave subscriptions of earlier releases unprotected until their next commit. A
lease for the committer does not fit HTTP, where each commit is a new consumer. Neither was built.

## Cost

One more component in the stored subscription. The delayed commit of a crashed process can still give its successor one
conflict, which is true: both have read those records.

## Test

`SubscriptionCommitTest`.
