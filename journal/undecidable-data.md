# Data that lacks a fact

## Problem

Six wrong answers of release `25aab069` concerned replacements or the data of earlier releases. For five, the journal had shown that the stored
bytes cannot decide the right answer. The code guessed, and was silent when it guessed wrongly. Now it refuses, or takes the safe placement.

| Case | Missing fact | Decision | Rejected |
|---|---|---|---|
| A cursor of 0.1.0 [skips records](bug-released-cursor-after-restore.md), or is [refused although valid](bug-released-cursor-refused.md) | Its history | Refused until `cluster accept-cursors`. One that a subscription stores, or that precedes all records, needs nothing. The comparison with the log ends is deleted | Converting each cursor: a Kafka export and most programs keep theirs where no operator can edit it. Keeping the log ends as a second check: they are wrong after two disk losses, so that needs a second override |
| A `latest` join [leaves arrival order](bug-latest-join-after-arrival-order.md) | The overwritten right records | Refused until `--accept` or `--reset`. An upgrade is exempt if the join's sources have no event; they admit no producer until the switch | The same exemption for `deploy --replace`: an event could arrive between the check and the barrier |
| State under [both zeros](bug-negative-zero-key.md) that has no merge | The order of the two keys' records | Refused until `--accept`. Sources with a `float64` field admit no producer meanwhile, because their next -0.0 would split a key | Reporting the keys: only workers hold them, and a scan needs a phase of its own in the switch. So the refusal also occurs if no key is -0.0 |
| A threshold placed `none` behind [unrecorded ranges](bug-earlier-value-ranges.md) | The values that `b34eadf1` stored before an edit | Placed `order` (`StateHistory.orderedThresholds`), until those components start anew or `--accept` names it | A refusal: it would withhold the sink of every such pipeline that was ever replaced, although an order is always right |

The same placement keeps a threshold ordered if only new rules would take its order away.

## Arithmetic that moves before its guard

The sixth was decidable. A map that a replacement [moved before the lookup of its filter](bug-unguarded-values.md) could overflow for a
waiting record that its own version drops. The guard cannot run there, because it lacks the lookup's fields.

A refusal alone would also refuse `value * 2`. So the search first gives such records a constant in that map, and computes the expression in a
later map. It refuses only if none has the operands, or if a reader would see the constant. A moved division, which was refused before, now passes too.

## Cost

Every cluster whose consumers hold cursors of 0.1.0 needs one command, also if it was never restored.

Tests: `CursorHistoryTest`, `ChangedJoinTest`, `NegativeZeroKeyTest`, `StoredRangesTest`, `EditedBuiltInsTest`, `RuleUpgradeTest`, `ReleasedDataTest`.
