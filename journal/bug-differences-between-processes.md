# Ordinary Java passed `verify`, and differed between threads or processes

Independent model-run tests found the first three.

| Code | Symptom | Fix | Test |
|---|---|---|---|
| A loop over `Map.of` | The JDK seeds its order in each process, so the replicas stopped | From V5 on, the jars' calls go to `OrderedCollections` | `ComponentJarsTest` |
| The message of a caught exception | Compiled code drops it, at another record in each process | Every JVM starts with `-XX:-OmitStackTraceInFastThrow` | `NodeJvmTest` |
| A static `MessageDigest` | The threads of a backtest shared it, and half of the tokens were wrong | Each thread has its own copy of the jars' classes, as each worker does | `ParallelPipelineTest` |
| A `HashMap` with enum keys | Identity hash codes differ between processes | The runtime cannot change `Enum.hashCode`. `verify` compares each case with one of eight further copies of the classes | `VerifierTest` |

**Rejected.** Fixing the JDK's seed needs a write to a constant that compiled code has folded. A plain `LinkedHashMap` accepts null in lookups, so a deployed component would behave otherwise than in its unit test.
Replacing every `HashMap` by a linked one would change the results of working programs.

**Cost.** A lookup in `Map.of` has two more calls. A backtest holds the static data of a jar once for each thread, and `verify` twice. A frequent implicit exception now always fills its stack trace.

**Not covered.** The JDK's own enums are shared by all copies. The message of a `ClassCastException` has the identity hash code of the loader; `verify` finds that only if a generated case throws it.
