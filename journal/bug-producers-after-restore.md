# Producers after a restore

Three faults let a producer lose or repeat events after `cluster start --restore`. Each had a test that failed first, in `ArchiveTest` or `RestoreTest`.

## A name without a token skipped its lost events

The 409 came from `PendingResend`, which only members of the restore point get, and which ends when the member leaves. So three kinds of name were not told: one that joined after the point,
one that had left before it, and one that left after the restore. The same record made the 409 return in each new session until the member had sealed.

| Option | Result |
|---|---|
| A `PendingResend` for each known name | It misses the names that the point lacks, and adds up to 65,536 records for each source |
| The client confirms its first saved event | A gateway that crashes before the call refuses the name's next legal gap |
| **The first opening after a restore stores the name's last sequence number** | Chosen. The log is closed then, so the number is final, and it shares the opening's transaction. A resend is due while the name is still at that number |

A restored cluster cannot tell a new name from one whose whole history is lost. So a new name without a token that begins above 0, or with a seal, needs a `PUT` there, for good.
A lost seal without lost events is not reported to such a name either: its next request is the same in both histories.

`produce --first-sequence` opened a session by itself, so no token stopped it from skipping the lost numbers. It now needs `--skip-lost-events` for that.
Java, Python and HTTP with a token are fenced whether or not they were members. A Kafka import compares its committed offset's label with the log.

## A running `produce` was not resumable

The end of a session updates `ProducerInputs` only if both have the same writer id, and the restore changed only the log's. Both now go through one mapping.

## A restore point had events without their input

`produce` stores its input before it sends, but the capture read the metadata before the ends of the logs. An input that began in between had events and no record, so repeating the command saved them twice.
It was only a suspicion until a test dropped the queries for the ends.

| Option | Result |
|---|---|
| Start the capture again after any such change | Many short commands could prevent every point |
| Delay the calls during the capture | One log without a quorum would delay every `produce` by up to 6 s |
| **Take the later record, and read that log's end again** | Chosen. A session stores few records. The capture starts again only if the session has changed too |

## A joiner's automatic seal refused its own resends

Only a `PendingResend` held back `AutoSeal.WALL_CLOCK`. An independent test opened a name that had joined after the point: it sealed the clock within 100 ms, and 199 of its 200 resent events got `WINDOW_SEALED`.

| Option | Result |
|---|---|
| Hold the seal while the name has saved nothing | A session that crashes halfway loses the rest. An idle new name would hold the windows of a restored cluster for good |
| A `PendingResend` at the first opening | It also suspends the expiry, so every vanished lease would hold the windows |
| **Hold it until the name confirms, unless the source is sealed up to the restore** | Chosen. Beyond that time no resend can succeed. `RestoredPosition` stores the confirmation |

The cost is that an idle new name, opened before then, holds windows until its first current event, like an idle member.

**Wrong guess: the source soon passes the restore.** The next independent test deployed a further source, whose idle producer held that source's own sealed time back for good, without an alarm that named the restore.
Such a source cannot be told from one whose deployment the restore has lost. The status now lists these names with the members, and a name that first opens more than a day after the restore is not held.

## A gateway repeated an outdated refusal

The 409 writes nothing, so the gateway's held session never learned that the name had resent through another gateway. A session that would refuse is now opened again for each request.
