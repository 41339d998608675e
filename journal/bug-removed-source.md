# A removed source acknowledged events

Cases: `removed-source-acknowledges-events`. Found by an independent, model-run test of replacements.

## How it showed

A producer opened a session while a replacement was removing its source. Its later events were acknowledged, reached no sink, and were truncated.

## Cause

Open sessions were checked when the replacement started, and opens were refused only from its activation on. Nor was the first check a condition of its transaction.

## Fix

A source admits no join and no open from the start of a replacement that removes it. The start requires the records of the source's logs, and
every open requires the record of the replacement, so one of two racing transactions fails. Cancelling at the activation was rejected: a
reconnecting producer could then pause every output in vain.

## Cost

An open is refused during a replacement that may still be cancelled. A change of phase repeats a concurrent open's commit.

## Test

`SourceReplacementTest.sessionAndRemovalOfItsSourceExcludeEachOther`
