# Waiting records got a mixture of two definitions

An independent, model-run test of [an earlier fix](bug-renamed-map.md) found it (`split-map-silently-applies-surcharge-twice`, `split-map-applies-surcharge-twice`,
`renamed-map-gets-other-branch-expression`, `unrelated-map-drops-earlier-expression`, `renamed-filter-drops-waiting-record`). That fix caused a part of it.

**Symptom.** Without a refusal, a waiting record got a surcharge twice, another branch's expression, a new expression or a new filter.

**Cause.** Components are matched by heuristics, and `DelayedValueComparison` reported a difference only between expressions of equal shape.

**Fix.** Every difference in a kept field or in the filters at a kept reader is refused. The stateless built-ins before that reader lose their earlier
definitions, so `--accept` applies exactly the new ones. The comparison repeats, because other readers may share those components.

**Cost.** Behind waiting records, an added or removed filter needs `--accept`, and so do some equivalent edits, such as an expression that is divided between maps.

**Limit.** The comparison omits a reader that the waiting records reach in only one pipeline, and pools the filters and the expressions of a union's branches.

[A later fix](bug-waiting-record-paths.md) removed that limit and most of that cost.

**Test.** `EditedBuiltInsTest.editAppliesOnlyToLaterRecords`.
