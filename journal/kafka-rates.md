# The rates of Kafka's import and export

## Problem

The goals were 1M events/s for one import and 500,000 for an export. Under load, the import reached 0.56M/s while its main thread was busy for 45% of the time
and its parsers used one core. So CPU was not the limit. Each round polled, asked for the topic's id, parsed, and awaited acknowledgements and seals, in turn.
The export's thread was idle for 43% of the time; it sends nothing during the commit of each 100 ms.

## Changes

| Change | Reason |
|---|---|
| Poll the next round while this one is parsed and saved | Polls take about as long as the rest. Committed offsets come from each partition's own position, so reading ahead cannot skip a record |
| Give records to a partition as soon as it has none | Before, one partition with a second slice kept all others idle for a round |
| The system's receive buffer instead of Kafka's 64 KiB | A fetch otherwise advances only during a poll |
| A transaction of an export lasts up to 500 ms while records are waiting | An export that keeps up still commits every 100 ms |

Several outstanding slices for one partition would hide the acknowledgement too. That was rejected: a restart can repeat only the refusals of the last slice.

## Results

`KafkaBenchmark`, JSON, an idle machine of 32 cores, three alternating runs, million events/s after the first quarter. The three changes of the import were measured only together.

| | Before | After |
|---|---|---|
| Import with seals | 0.69, 0.79, 0.73 | 0.95, 1.07, 0.99 |
| Import without | 0.69, 0.79, 0.72 | 1.24, 1.33, 1.02 |
| Export | 0.55, 0.83, 0.77 | 0.89, 0.90, 0.76 |

The export already met its goal, and its ranges overlap. On the loaded machine the import showed no gain at all (0.41M/s), so only an idle one can judge it.
A seal needs the outcomes of its slice, and so is a second round trip in each round. The broker of the benchmark runs without the optimizing compiler.

Two ideas are unmeasured, and so not included: rounds above 16 MiB, which would fill the slices of JSON, and sending the next slice before the last one's seal is acknowledged.
