# The independent audit

The product's own checkers share its types and its authors' reading of the rules. The audit was written by a model
that had written none of the product, from the manual and the public client API.

## How the checker knows what was saved

| Option | Verdict |
|---|---|
| Take the saved events from a sink that copies the source | Not built: an event with an unknown outcome would be judged by the system under test |
| Retry every event until it has an outcome | Not built alone: it never shows that a fenced session's tail stays out |
| Replay each producer's sessions; a successor's last saved sequence number decides the previous session's tail | Chosen. Half of the successors give the unsaved numbers to new events, so a resurrected batch is an unexpected row |

The HTTP gateway hides sessions, fencing and log offsets, so most clients use the Java API through a small adapter
process that can be killed and paused. Python limits the load: asked for 20,000 events/s, it saved 370,673 in 25 s.

## What found what

| Method | Result |
|---|---|
| Fault runs on real processes | No violation in the first ten runs, also with three nodes that have all roles. All 13 planted faults were detected |
| Reading each caveat of the manual as a possible loss | Two acknowledged but unsaved events: one under a sequence number that an earlier session had skipped, and a corrected one under a forgotten refusal. The fault runs leave no gaps and correct no events, so they could not find these |
| Running the existing fuzz test after that fix | A probe with a negative output index stopped a worker |
| `sealflow run` on edge cases | A seal with a derived key field passed the analysis and failed in the planner. `window` clamps at the least timestamp, where the case expected an overflow |

The wrong guess was that concurrent node faults would find the first bug.

Gaps and refusals are remembered only up to a bound, so older retries now get `OUTCOME_UNKNOWN`. That would have
sent saved Kafka records to the dead-letter topic, because transactions leave many gaps. A Kafka offset never stands
for another event, which the importer declares with `withImmutableInput()`.

`window` now reports the overflow, and the case expects that again. Treating every window as fallible would add an
error stage and eager evaluation to each source with a derived window. Such a source instead gets an implicit `min`,
which ingest checks from the batch header, so the plans of the examples are unchanged. It refuses only timestamps 292 million years ago.
