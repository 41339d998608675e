# The check of waiting records was unsound, and refused ordinary edits

A model-run review of [an earlier fix](bug-mixed-definitions.md) found these.

| Symptom | Cause | Fix |
|---|---|---|
| Filters or expressions that were swapped between the branches of a union changed waiting records without a refusal, and so did another input of a reader | The comparison pooled all branches, and omitted a reader that the records reach in only one pipeline | `DelayedValues` describes a stream as a multiset of paths, each with its own conditions, values and operations that can fail. The multisets must be equal at every kept reader |
| With `--accept`, a threshold applied its old `when` to the values of a new `map` | Only the built-ins before it lost their earlier definitions | A record gets the current version when it arrives at such a reader (`RecordVersions.minVersions`) |
| An added, removed or renamed filter, a divided expression, and a table with other fields needed `--accept`, although the manual of `b34eadf1` allows them | An earlier definition could only run in the component of the same name | `DefinitionSynthesizer` derives earlier definitions for the new components from the old paths. The comparison verifies them, so a failure of that search is a refusal |
| `count(distinct key) >= 5` could not become `> 5` behind an earlier definition | Any `when` that reads a field was assumed to rely on its range | The proof is repeated without the ranges |

**Failed attempt.** Paths with only conditions and values miss a row that a `map` removes because an unread or overwritten division fails.

**Cost.** Another input or branch count of a sink behind waiting records now needs `--accept`. A reader with a minimum version shares a shuffle
only with readers that have the same one. The speed was not measured.

**Still refused.** A removed filter or map with no built-in left to run in, a removed lookup, two readers that need different earlier definitions of the same
built-ins, and [the edits without a fix](bug-refused-edits.md#still-refused). Dropping the waiting records of an added branch was rejected: if their former sink is
removed in the same edit, they would reach none.

**Test.** `EditedBuiltInsTest`; `RandomEditTest`, which compares random edits with runs without a replacement;
`RecordVersionPlannerTest.editOfAConditionThatIsMonotoneForAllValuesKeepsTheEarlierDefinitions`.
