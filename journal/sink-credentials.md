# Credentials that are limited to sinks

**Problem.** An authorization service needs one sink. A `consumer` credential could read raw payments from every other sink, and could advance or delete any subscription.

| Question | Chosen | Rejected |
|---|---|---|
| Where are the sinks stored? | In the certificate's alternative names | A list on the controllers could be edited later, but a node that is cut off from them would need a rule for an outdated list |
| Which messages may it send? | Those whose type opts in | With a list of refused types, each new message would be open until someone noticed |
| Whose is a subscription? | The role and name of its creator | A serial number would orphan it at each renewal. A namespace for each credential would rename all existing subscriptions |
| Subscriptions of earlier releases | The first commit takes them | Leaving them open for good protects no upgraded cluster. Giving them to the administrator stops every reader at the upgrade |
| The gateway | Names its client in each call, and the leader decides | A check in the gateway races with a deletion and a new creation |

**Paths beside the sinks.** Reading the code found four that carry input. Alarms and a replacement's failure quote exceptions, and a shard's status holds its poison record. The pending step and `explain` hold seal keys.
The metadata that consumers follow holds each producer's seal keys, and checksums by which a guessed event can be confirmed. `consume` needs the status to wait for saved input, so that is redacted instead of refused.
Checkpoints and the logs of sources were already limited to nodes. Offsets and event rates remain visible.

**Losing records without touching another subscription.** A sink without subscriptions keeps everything, and its first subscription makes it delete. So a limited credential could have expired the cursor of every reader that stores its own.
Its subscriptions now only hold deletion back. The cost is that a sink with only such readers needs a `retention`.

**Probes.** They share the node's TLS port, whose client certificate is now optional. Any other request without one closes the connection before its body is read. A second, plain port was rejected, because every cluster file would need it.

**Taking another reader's name.** A holder could create a subscription before its intended reader. Another consumer then got an error, and an administrator's consumer silently started at the holder's cursor.
From feature level 5, the leader stores a new subscription of a limited credential as `NAME@CREDENTIAL`. The earlier objection to a namespace does not apply, because a subscription that exists under the plain name keeps it.
Replies carry the name of the request, so clients of 0.4.0 are unaffected. Cost: an administrator must use the qualified name. The limit of 1,024 subscriptions is still shared by all credentials of a sink. The test is `SubscriptionNameTest`.

**Deleting by the plain name.** An independent model-run test found that an administrator's deletion of `NAME` succeeded and left `NAME@CREDENTIAL`, because deleting an absent subscription is no error.
It now fails with `NOT_FOUND` and lists the qualified names. Deleting the only match instead was rejected: a repeated deletion of the administrator's own `NAME` would take another reader's. Such a repetition now gets the error.
The manual said that the status shows the names; only alarms and `subscription_lag_seconds` do. The test is `SubscriptionNameTest.administratorWhoOmitsTheCredentialIsToldTheQualifiedNames`.

**Filling a disk: open.** A holder can fill a disk with a subscription that it does not advance (`sink-credential-fills-journals`). Two fixes were built and run on real processes, and withdrawn:

| A limited subscription does not outlast the sink's `retention` | The reproduction | A reader that pauses for 20 s, with a retention of 1 s |
|---|---|---|
| If it has never been committed | Still fails: one commit evades the rule, and `consume` makes one | Gets both records |
| Ever | Passes | `CURSOR_EXPIRED`; both records are lost |

The second turns a stop with an alarm into a loss, against promise 12. Applying it only at a full journal merely postpones that. A paused reader and a malicious one send the same messages, and on a finite disk either the writer waits or the records go.
So no fix keeps that promise:

1. In run A, a reader subscribes, commits once and is down until the disk is full, at time T. Promise 12 requires that it then gets every record, so the writers must wait.
2. In run B, the same credential sends the same messages and never returns. The writers should continue.

All nodes have equal states at T. Facts that could be stored earlier were compared by reading, and none separates the runs:

| Stored fact | Why not |
|---|---|
| The credential is of 0.5.0, and is bounded by the retention | A loses its records once its credential is renewed |
| An administrator has permitted this subscription | B abuses the permitted one, and a new reader that follows the manual of 0.4.0 is refused |
| A quota for each credential | Reaching it poses the same choice sooner |

The alarm names the subscription and the command that deletes it.

**Tests.** `SinkCredentialTest`, `UntrustedClientTest`, `NodeHttpServerTest`.
