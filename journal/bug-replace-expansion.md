# `replace()` can exhaust the heap of every ingest node (partly fixed)

Found by an independent model-run test.

**Symptom.** One valid event with 30,000 placeholders and a replacement of 30,000 characters was acknowledged, and all three ingest nodes exited with `OutOfMemoryError`.

**Cause.** `StringFunctions.replaceAll` allocates its result before the row's size is checked. Many events of one entry that each stay below the row limit have the same effect.

| Option | Result |
|---|---|
| Cut the result just beyond the row limit | An emitted row still goes to `errors`, but `length`, a comparison or `substring` would silently get a wrong value |
| Throw without declaring that the call can fail | The plan omits and reorders expressions that cannot fail, and may give their component no error output |
| From the rules V5, a call that can fail, unless its replacement is a short literal | The analysis of changes would have to equate it with the deployed call, or the switch of an unchanged file is refused and holds its sources |
| The same, but only in sources and components that are first deployed under V5, as for checked casts (chosen) | An unchanged file keeps its calls, so no switch is refused |

**Fix.** `CHECKED_REPLACE` computes the length first, and fails with `RECORD_TOO_LARGE` beyond the limit of a record.

**The fix exempted too much.** A file of an earlier release is marked as unchecked if its text has such a call. The search took the word for one, also in a comment, and an independent test then added a cast that stayed unchecked. It now requires the parenthesis.

**Cost.** Such a call is evaluated even if nothing reads it, and the analysis treats it as able to fail.

**A fix of nested calls was undone.** A literal of up to eight times the target's length is exempt, but such factors multiply, also across components. So every call that can lengthen its string was checked.
An independent model-run test then found that `replace(s, '&', 'and')` moved a threshold from `none` to `order`, and that renaming its map or changing its constant was refused. Checking only nested calls would do the same to HTML escaping.
A fix needs a failure that the analysis and the comparison of versions can ignore.

**Many events of one entry.** 2,000 events of 4 million computed characters each ended the nodes, although a filter dropped them all. They are now [evaluated in slices](sliced-evaluation.md).

**Open.** One entry's strings that a worker reads still form one chunk. A call that 0.4.0 deployed cannot fail, nor can nested calls with short literals, so one event can still exhaust a heap with them.
The search for calls still takes a comment such as `--replace (see the runbook)` for one.

**Tests.** `ReplaceGrowthTest` with two expected failures, `SlicedEvaluationTest`, and the expected failures `expanded-records-end-ingest-nodes` and `released-replace-ends-ingest-nodes`.
