# A poison record stopped the components fused into its stage

A model-run review of the manual's caveats listed it. Case: `poison-record-stops-fused-component`.

**Symptom.** An aggregate with the key of a failing custom component emitted nothing until the record was skipped, although it did not read that component. Nothing was lost.

**Cause.** Fused components share a shard's input position, steps and checkpoints.

**Fix.** Under the rules `V3`, the planner fuses no custom component. A stored plan keeps its stages until it is replaced, and the comparison mode `global_order` still has one stage.

**Cost.** Each such component has its own feed, sort and table. The 60-component example has 37 stages instead of 34, and 56 feeds instead of 52. `card_velocity` and `impossible_travel` no longer share one sort and one slot for each card.
One verified run each at 100,000 events/s and 2 million cards, on a busy machine, took 2.5 server cores and 5,262 MiB before, and 2.3 cores and 5,484 MiB after. The cost at 2M events/s was not measured.

**Test.** `PlannerTest.customComponentSharesNoStage`. `SharedSlotsTest` now runs under `V2`, and also splits the shared table by a replacement.
