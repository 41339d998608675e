# A stored HashMap iterates in another order after an undo

A model-run review suspected it. Real processes confirmed the symptom, for a codec that breaks its contract.

**Symptom.** A component grew a `HashMap` to 4,000 keys, removed half, threw after a further change, and then emitted a hash of the iteration order. All three replicas stopped with "is not deterministic", without a restart.
The same component ran on with a `LinkedHashMap`, and so did the `HashMap` without failures.

**Cause.** The order of a `HashMap` depends on its capacity, which the codec does not store. [An undo](bug-changed-object.md) decodes a snapshot and repeats the callbacks since, and each replica takes its snapshots at its own times.

**Why the runtime is unchanged.** `Codec` requires that a decoded value behaves like the original. An undo does what a restore from a checkpoint at the snapshot does, so it changes output only if a restart there would.
`sealflow verify` failed this component in the check `checkpoint` within 60 cases, and it was deployed with `--no-verify`. Release `b34eadf1` decodes only at a restore, so such a codec can show later there.

**Rejected.** Taking snapshots without the clock would keep replicas equal until one restarts, but leaves the duration of a replay unbounded for correct components too.

The manual now names the hash tables. `VerifierTest` covers the check `checkpoint`.
