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

**Limits.** A holder can still fill a disk with a subscription that it never commits, or take a subscription name before its intended reader, who then gets an error.

**Tests.** `SinkCredentialTest`, `UntrustedClientTest`, `NodeHttpServerTest`.
