# Two consumer credentials were one principal

An independent model-run test found it (`default-consumer-deletes-foreign-subscription`). Without `--name`, every consumer was named `consumer`. One reader could delete the other's
subscription, and the sink then deleted records that the other had not read.

| Option | Result |
|---|---|
| Name it after its file, as with `--sink` | `billing/consumer.pem` and `analytics/consumer.pem` are still one principal |
| Require `--name` | Every script that issues a credential fails |
| **A new random name, which the command prints** | Chosen. Only a script that renews a credential without `--name` must change, and it gets a refusal instead of a loss |

**Test.** `ArgumentChecksTest.consumersWithoutNameAreDifferentPrincipals`.
