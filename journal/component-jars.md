# Libraries and platform dependence of component jars

The runtime's commons-text 1.12 replaced a component's 1.9, in which `JaroWinklerDistance` is a similarity, and inverted a name
screening. A component that called `Math.exp` diverged on a worker without the x86 intrinsic.

The loader now prefers the jars, except for the JDK, the API and the classes that instrumented code calls. Rules before V4 select a
second loader over the same bytes, with the old order and no rewriting, so that committed output replays.

| Option for platform dependence | Decision |
|---|---|
| Set the process's locale and time zone, and disable intrinsics by a JVM option | Rejected untried: it changes the replay of earlier deployments |
| Refuse every jar with such a call | Rejected untried: libraries have them in code that never runs |
| Rewrite calls and method references when a class is loaded | Chosen. `PortableCalls` lists them |

`Calendar`, `SimpleDateFormat` and the local fields of `Date` read the default zone inside the JDK. The verifier refuses them in the
component's own package, and does not find them in other packages.

Not solved: Unicode tables, locale data and zone rules are those of each JDK, for components and for the built-in `lower` and
`upper`. Calls through reflection are not rewritten. The built-in numeric functions already used `StrictMath`.
