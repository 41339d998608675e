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

**Not covered.** The message of a `ClassCastException` has the identity hash code of the loader; `verify` finds that only if a generated case throws it.

## The JDK's enums

All copies of a component's classes share these, so `verify` passed a `HashMap` with `DayOfWeek` keys, and the replicas then stopped.

**Wrong guess: the runtime cannot change `Enum.hashCode`.** The JDK caches it in a private field. `JdkEnumHashes` sets that to the ordinal plus 1 as the first action of each process, for the enums of `java.time`, `java.text` and `java.math`, and those of `Locale`, `TimeUnit` and `UnicodeScript`.

| Rejected, by reasoning | Why |
|---|---|
| Changing the field between the runs of `verify` | The JDK's own maps have such keys, and compiled code folds the field |
| Setting it when a jar first names an enum | The runtime may have hashed the constant by then, in some processes only |
| Every enum of the JDK | The JVM hashes some, such as `StandardOpenOption`, before `main` |
| `verify` in a second JVM | It would also find other shared objects, but a pipeline and its class loader cannot be passed to one |

**Not covered.** The JDK's enums of files, threads, reflection, networks and security, and its other objects with identity hash codes, such as `Currency`. A unit test of a component has the JVM's own hash codes.

**Tests.** `JdkEnumHashTest`. `VerifierTest.knownBugIdentityHashCodeOfASharedObjectIsNotFound` expects the remaining failure.
