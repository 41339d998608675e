# Retries were judged by the source's present definition

An independent, model-run test of the clients and connectors found three cases, each after a compatible replacement.

| Case | Change | Effect |
|---|---|---|
| produce-repeat-confirms-rejected-lines | A wider `max` | 1,744 refused rows counted as already saved, because only 256 refusals are remembered |
| unchanged-retry-parsed-with-new-schema | An added field, or another `time_zone` | Saved records got `INVALID_EVENT` or `SEQUENCE_CONFLICT` |
| kafka-import-stops-after-time-zone-change | Another `time_zone` | Each restart reported that Kafka had replaced records |

## Cause

Forgotten outcomes are derived from the record, and checksums cover parsed values. Both assumed that the source reads a record as it did at first.

## Fix

A source keeps its earlier definitions, and each entry names the one that its session had. `EarlierDefinition` finds it for a sequence number.

| Retry | Outcome |
|---|---|
| Any | It is checked against the earlier bounds and required fields, which reproduces forgotten refusals exactly |
| It differs, and a timestamp format has changed | `OUTCOME_UNKNOWN` without a conflict |
| It is malformed now, a field or a format has changed, and its number is not known to be unsaved | `OUTCOME_UNKNOWN` |
| The last two for immutable input, whose gaps and refusals at that number are remembered | Saved |

Parsing each line by its own definition would decide these for HTTP too, but blocks are parsed in parallel before their line numbers are known.
A hash of the definition in each entry would not cover the events of earlier releases, which now count as having the first stored definition. Changes that `b34eadf1` itself has made are not recorded.

## Cost

One byte in each entry, and one schema in the topology for each change of a source.

## Test

`ChangedSourceRetryTest`

## What the fix missed

An independent, model-run test of the fix found three more cases. `ChangedSourceRetryTest.linesThatAreParsedDifferentlyKeepTheirOutcomesAndAdvanceNoSeal` covers them.

| Case | Cause | Fix |
|---|---|---|
| produce-repeat-confirms-malformed-last-lines, a regression | Malformed last lines use no number, so the next input takes those numbers, and they counted as the file's own | An input stores where its saved lines end, and rejects the lines from there on once those numbers are used. For an input of an earlier release, the start of the next stored input stands for that end |
| retry-refused-after-string-becomes-optional | An empty CSV cell becomes null, which the earlier schema refuses | That change counts as one of a format |
| produce-repeat-seals-behind-rejected-line | A line that parses only now advanced the seal | A retry that is unsaved, or had another format, advances none |
