# Values of earlier versions reached a threshold placed `none`

**Cases.** Found by independent, model-run tests of [the first fix](bug-stored-ranges.md). In each, a replacement was not refused, the alerts were wrong, and replicas stopped with "output alerts is not deterministic".

| Case | The proof of monotonicity omitted |
|---|---|
| `waiting-record-joins-row-of-new-range` | The earlier definition of a map, applied to a row from after the switch that a waiting record had joined |
| `new-join-stores-rows-of-earlier-range` | The results of an earlier definition, stored by a join that started later |
| `threshold-diverges-on-own-aggregates` | The threshold's own negative sum, as a factor of a product |
| `upgrade-omits-stored-ranges` | Ranges that release b34eadf1 had narrowed |

**Cause.** The first fix covered the stored rows upstream, but not the other things that a replacement carries over.

**Fix.** One fixed point now covers all of them (`StoredRanges`). It starts from the sources and the stored rows. At each component it takes the union of the results of the present definition and of all earlier ones, including
lookup tables, so it needs no argument about which versions can meet. Each `when` of the threshold must be monotone for the result. The value of an aggregate also includes the threshold's own earlier input; its direction does not,
so a plain sum still loses its order without a refusal. State that b34eadf1 may have carried through a replacement counts as unbounded.

There is one exemption. A threshold that starts with its first complete window ignores the earlier definitions of the built-ins directly before it, unless a component stores their results or can move a record to a later window.

An acceptance used to last while the components upstream were equal, even for another `when`. It now lasts while `when`, apart from the constant bounds of aggregates, and the restrictions upstream are equal (`ThresholdInputs`).
A first form compared only the operands with aggregates. An independent, model-run test then made replicas diverge with an added division by a stored 0 (`new-operand-inherits-range-exemption`).

**Rejected.** Trusting no range behind any changed component would refuse every edit of a constant before a sum of a declared non-negative field.

**Cost.** More refusals that `--accept` or `force_order` must answer: compensating edits of two built-ins behind waiting records, and a new threshold that needs ranges behind state of a deployment that b34eadf1 has replaced.
If the present rules remove the order of such a threshold, the automatic upgrade is refused too. A threshold that b34eadf1 already runs without an order is not checked, because that would refuse unchanged pipelines.

**Test.** `StoredRangesTest`.

**Still open.** A threshold that `b34eadf1` already runs without an order is exempt. Its ranges are unknown, so a refusal would hit correct deployments too. Reading the stored rows was not tried. `StoredRangesTest.upgradeChecksAnUnorderedThresholdThatAnEarlierReleaseHasReplaced` is expected to fail; it shows the missing refusal, not the divergence.
