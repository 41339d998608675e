# A threshold was not monotone for rows stored upstream

**Cases.** `new-threshold-diverges-on-stored-rows` and `kept-threshold-diverges-on-stored-rows`, found by an independent, model-run test of replacements.

**Symptom.** A `latest` join stored the value -150, and an edit then made its input non-negative. A threshold on the sum behind it was placed `none`, emitted false alerts, and its replicas diverged. Nothing was refused.

**Cause.** The proof of monotonicity used the value ranges of the present definitions. [An earlier fix](bug-removed-order.md) covered only a restored threshold that loses its order.

**Fix.** The plan records, for each component that keeps its state, the ranges of its inputs and outputs that exceed the present ones (`StateHistory.storedRanges`). Each replacement repeats the proof of every unordered threshold with the ranges stored upstream, and refuses the change if it fails. `--reset` of the threshold does not accept that.

**Cost.** The ranges stay until the component that stored the rows starts anew, so the refusal also occurs if no such row remains, or if waiting rows would keep earlier definitions that make them harmless. Edits that an earlier release made are not recorded.

**Test.** `StoredRangesTest`.

An independent, model-run test of this fix found [four gaps](bug-earlier-value-ranges.md).
