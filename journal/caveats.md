# The caveats of release `b34eadf1`

An independent, model-run review listed 32 caveats in that release's manual. A caveat is a bug if it excuses a loss, a wrong
result or a leak under default settings. These verdicts come from reading today's manual; the linked entries name the tests.

## Fixed

| Caveat | Entry |
|---|---|
| A changed retry counted as saved if it could not be compared | [Uncompared retries](bug-uncompared-retries.md) |
| Equal, saved events were refused with a range that differed | The same |
| Only the writer counted the copies of an unordered record | [Unconfirmed rows](bug-unconfirmed-arrival-rows.md) |
| A failed callback's changes inside an object stayed | [Changed object](bug-changed-object.md). A record whose `when` fails stays counted, because its aggregate is valid |
| A deployment of 0.1.0 kept its defects, and its cursors were unchecked | [Outdated rules](bug-outdated-rules.md), [released cursors](bug-released-cursor-after-restore.md) |
| A replacement applied new definitions to waiting records without `--accept` | [Earlier conditions](bug-earlier-condition.md), [paths of waiting records](bug-waiting-record-paths.md) |

## Narrowed

| Caveat | What remains |
|---|---|
| A repeated `produce` saved lines again | Files are recognized by their contents, for 256 inputs. A stream has no identity unless `--first-sequence` gives it one |
| One skip took all equal records | It does so [only without state](bug-skip-of-equal-records.md), where each would fail, or under the rules of an earlier release |
| Output placed `none` waited for seals once windows filled the heap | [It continues](bug-full-windows-delay-output.md). A failover needs the controllers, and so does the [last phase of a replacement](bug-pause-without-leader.md) |
| State beyond the heap ended all workers | Open windows spill. Other state must fit the heap, as the README says |
| Recovery needed all controllers or voters, or an operator for a damaged `identity` | A node [repairs that file](bug-damaged-identity.md). A bare majority may contain the one old disk, so recovery still waits |
| A slow callback stopped fused components | [Each custom component has its own stage](bug-fused-component-stops.md). Its worker still waits for the timeout |
| Topologies of old versions added up to a limit | [The limit is gone](bug-topologies-fill-up.md). Each version and each departed node still leaves a small record in the metadata |

## Kept

| Caveat | Reason |
|---|---|
| A reader without a seal gives equal multisets, and shards interleave | One log fixes the order that consumers see. A total order is the coordination that the analysis avoids |
| A consumer must store its cursor with its effect | The cluster cannot take part in the consumer's transaction |
| Only components placed `seal` wait for seals | That is the placement; replicas of the others agree without waiting |
| A producer that is silent for 10 s expires | It cannot be told from a dead one. Its later events are refused, not acknowledged |
| An oversized numbered record goes to `errors` | It keeps its number there |
| A refused seal above 512 KiB may have taken effect in part | Each part is a promise that the producer has made |
| A reader without a cursor starts at the oldest retained record, and any consumer may manage any subscription | Programs rely on both |
| Annotations are trusted | They are undecidable. Replicas that disagree stop |
| Late Kafka records go to a dead-letter topic | Kafka has no path back to a sender |
| No timeout applies to untimed seals, or while most members are silent | Closing would lose the events behind a network fault. An alarm names the remedy |
| A Kafka partition never expires | Its backlog would become late |
| An unread sink stops the pipeline | The alternative deletes unread output. The error names the sink |
| A `GET` on a member fences its session | Otherwise `next_sequence` could be outdated when it arrives |
| `poll` returns null on an unreachable cluster, and rare seals raise no alarm | Neither reports anything false |
| A seal up to 31 days ahead is accepted | Later events are refused, not lost. `max_seal_lead` lowers the bound |
| Singly sealed keys are never forgotten | Each must be refused if it comes again. The memory is bounded by a refusal |
| Small machines cannot catch up under load, and 1,000 machines fell behind | Limits of capacity; the output was correct |
| The comparison with Blazes rests on summaries | The manual says so |
| Loopback traffic and disks are not encrypted, and there are no quotas | Stated limits. A revoked `node.pem` [no longer deceives clients](bug-revoked-node-credential.md) |
