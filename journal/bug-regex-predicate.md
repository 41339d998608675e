# A backtracking match through a predicate or a method reference ended all workers

An independent model-run test found this.

**Cause.** Only six direct calls passed their text through `AbortPoints`, which lets the watchdog abort a match. Predicates, splits and method references did not, so each worker exited.

**Fix.** Every method of `Pattern`, `Matcher` and `String` that starts a match is replaced, by the rewriter that already handles method references for portable calls. A split by at most two characters cannot backtrack, and keeps the JDK's fast path.
`Scanner` and reflective calls are not covered.

**Test.** `CallbackLimitsTest`.

**A fault of that rewriter.** A serializable method reference that had become a bridge could not be deserialized, because its class accepts only the original method. That would now have hit deployments of every release.
The bridge's name holds the original, which `SerializedBridges` restores (`ComponentJarsTest.serializedReferenceToAReplacedMethodIsRestored`).
