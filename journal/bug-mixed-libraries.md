# Jackson ignored `@JsonIgnore` if the jars held only its annotations

An independent model-run test found this.

**Cause.** The component got the jar's annotation classes, while the runtime's jackson-databind looked for the runtime's.

**Fix.** From V5 on, if the jars replace any class of the runtime's libraries, their loader defines its own copies of the remaining library classes, which then link to the jars. The verifier always did so.
`MixedLibraries` refuses a component if such a copy names a member that the jars' version lacks. Otherwise the switch of rules could turn a working jar into one whose every callback fails.

| Option | Assessment |
|---|---|
| Refuse every mix | Refuses working jars, because libraries name optional dependencies |
| Prefer the runtime's copy of whatever a used library needs | Replaces a shipped library without notice |
| Always copy the runtime's libraries | Changes the speed and the rewritten calls of jars without any mix |

**Cost.** Such jars load and instrument those classes once for each worker.

**Test.** `RuntimeLibrariesTest`.
