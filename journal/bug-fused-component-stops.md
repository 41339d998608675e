# A poison record stops the components fused into its stage

A model-run review of the manual's caveats listed it. **Still open:** `poison-record-stops-fused-component` in `system-tests/known-bugs`.

**Symptom.** An aggregate with the key of a failing custom component emits nothing until the record is skipped, although it does not read that component. Nothing is lost.

**Cause.** Fused components share a shard's input position, steps and checkpoints.

**Not tried.** A stage for each custom component would avoid it, at the price of a second shuffle and sort of their common input.
