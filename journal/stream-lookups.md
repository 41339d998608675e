# Lookups of a stream, and nested fields

## Problem

A `latest` join of payments and exchange rates is sharded by currency, so one shard gets nearly all payments. A lookup table is on every
shard, but changes only by a replacement.

## Options

| Option | Outcome |
|---|---|
| A new operator | It would repeat the `latest` join's order, ties, expiry, oracle and replacement rules |
| Salt the key, and copy each rate for each salt | The salt count would be part of the state's key, and so could not follow the shard count |
| Apply rates on arrival | Needs no seal, but replicas would price a payment differently |
| **A `latest` join whose right input goes to every shard** | Chosen. Only routing and restoring differ |

Each shard holds all keys of the stream, and all shards agree on them once they have the same seals. Waiting payments are divided by the hash of
the record, not of the key. In a resharding, a child therefore takes the table and the waiting rates of one parent, and its range of the waiting payments of all.

## Nested fields

A nested JSON member was saved as null if its field was optional. `path` names it in the source, and is applied by the parsers, so journals, plans
and the Java client know only flat fields. A nested column type would have reached every codec and expression.
