# Values that were misread without a message

## Negative zero

`0.0` and `-0.0` compared as equal and formed two groups. `ceil(-0.3)` and `0 * -1.5` give `-0.0`, so correcting the input was not enough.

| Option | Outcome |
|---|---|
| Normalize keys in the tables | Not built. A threshold copies its key from the current row, so the output would depend on which zero came first. Sorts, seal keys and lanes would each need the same rule |
| Normalize in every float operation | Not built. It adds work to each loop, and changes the bytes that a 0.1.0 deployment must reproduce |
| No record holds `-0.0` | Chosen. Inputs are normalized, and the loader puts one cast around a computed value that can be `-0.0`. `RuleVersion.V1` omits the cast |

## Epoch seconds

Refusing every small number would break tests and examples that count from 0. Only numbers that are a time from 1990 to 2099 in another
unit are refused. As milliseconds, those seconds are 40 days of early 1970. Converting them by themselves was rejected as a guess.

## Lookup tables

A 59 MiB table of 3.2 million rows, as lists of boxed values, stopped every node with a 1 GiB heap. In columns, with its strings in one
UTF-8 array and an index of row numbers, the same cluster runs it. Tables of up to 65,536 rows keep their strings as objects, so that
batches share them.

## Input variants

Of 120 variants of a CSV and a JSON Lines sample, none was misread. 23 were rejected with the line and the value, among them title rows, decimal commas and currency signs.
