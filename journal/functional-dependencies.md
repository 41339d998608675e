# Six faults of the analyzer

## Problem

An independent, model-run test of release `25aab069` found six pipelines with excess coordination or a wrong diagnostic. None let replicas
diverge. They had four causes.

| Cause | Symptom | Fix, from `RuleVersion.V4` |
|---|---|---|
| A `latest` join had a default order only if every term was timed | Behind a union with a `seal: []` source it ran in arrival order, without an error | Each input needs one timed term; the others may await the end of their source. `PlanChecker` now rejects that silent order |
| Unique keys were followed along one chain of stateless components, and windows only through seal terms | False `AMBIGUOUS_TIME` behind `top`, `sequence`, running aggregates, joins and unsealed windows. A missing one if `on` held a copy of the time | Closures of functional dependencies (`UniqueKeys`, `FieldLineage`) |
| Prefix release accepted a reference stream only if no seal closed the gate | `ORDER_UNAVAILABLE` for `by: [id, hour]`, but not for `by: [id]` | See below |
| An inner join's key kept only the left range | A monotone threshold was placed `order` | The two ranges are intersected |

## Functional dependencies

| Option | Result |
|---|---|
| Add `top` and `sequence` to the chain | Unsound. The chain proved that records with one key are equal, but equal duplicates get different ranks |
| Propagate sets of dependencies forward | Not built. A projection needs hidden variables, and each self-join doubles them |
| Compute closures backward, on demand, and memoize them | Chosen. A closure also tells whether it excludes duplicates. `UniqueKeysTest` runs a chain of 200 self-joins |

In a union, `minute` determines `hour` only if every input computes it by the same function. The seal terms had not checked that.

The check runs only under the present rules, because a deployed plan has passed that of its release. So the old code is gone.

## Prefix release with a covered gate

A reference record of the hour 10:00 may have any time, so the sealed time alone does not tell when the hour has had all its writes. But a
sorted row is also released when its partition has closed in every input. The partition's terms are therefore those of all inputs, restricted
to the gate. If the gate does not cover a reader, a final result would wait for that reader's end, and that case is still refused.

## A wrong guess

The first version took copies of one sealed time as interchangeable, as the old rule did. The oracle disagreed in 69 of 600 seeds of
`prefixReleaseBehindReferenceStreamsMatchesOracle`: the fields were copies in the timed source, but not in the reference source. That is now
`AMBIGUOUS_TIME`, unless each copy determines the others in the united stream.

## Not changed

A `latest` join with an input that has no timed term at all keeps arrival order, as the manual says. `release: prefix` still needs one timed term.
