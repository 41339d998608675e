# `replace()` can exhaust the heap of every ingest node (open)

Found by an independent model-run test.

**Symptom.** One valid event with 30,000 placeholders and a replacement of 30,000 characters was acknowledged, and all three ingest nodes exited with `OutOfMemoryError`.

**Cause.** `StringFunctions.replaceAll` allocates its result before the row's size is checked. Many events of one entry that each stay below the row limit have the same effect.

No fix was built. These were compared by reading:

| Option | Why not |
|---|---|
| Cut the result just beyond the row limit | An emitted row still goes to `errors`, but `length`, a comparison or `substring` would silently get a wrong value |
| Throw without declaring that the call can fail | The plan omits and reorders expressions that cannot fail, and may give their component no error output |
| From the rules V5, a call that can fail, unless its replacement is a short literal | The likely fix for one event. The analysis of changes must then equate it with the deployed call, or the switch of an unchanged file is refused and holds its sources |

The last option does not help many events. That needs an entry to be evaluated in slices, or a limit of its rows by their own strings.

**Tests.** The expected failures `replace-expansion-ends-ingest-nodes` and `expanding-events-end-ingest-nodes`.
