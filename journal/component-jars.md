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

`Calendar`, `SimpleDateFormat` and the local fields of `Date` read the default zone inside the JDK. At first only the verifier refused them,
and only in the component's package. Now building a bundle does, also in the classes of the same domain that this package uses.

## Unicode

Between JDK 17 and 25, 134 code points have another lower or upper case, and 11,141 another category. The launcher accepted any JDK from 25.

| Option | Decision |
|---|---|
| Rewrite `String` and `Character` calls to a pinned ICU4J | Rejected untried. Regular expressions, `Normalizer`, `Collator` and `CASE_INSENSITIVE_ORDER` read the tables inside the JDK. Earlier rules would still need the JDK's |
| Store the Unicode version with each deployment | Rejected untried. A replacement needs both versions in one process |
| Nodes run on one feature release | Chosen. It covers built-ins, libraries and reflection, and costs nothing for a record |

The cost is that a later JDK needs a release of Sealflow, which must keep these tables for committed output. `JdkReleaseTest` holds their checksum.
No later JDK was available, so the refusal has only a unit test.

## Defaults that the JDK reads itself

**Wrong guess: a list of calls can be complete.** An independent test found twelve that it missed, such as `String.format("%tF", millis)` and `"" + date`. Three nodes in different zones stopped
as not deterministic, and `run` wrote another day without an error.

| Option | Assessment |
|---|---|
| Extend the list | `"" + date` and `%t` have no call of their own |
| Set the defaults once, at the start | Changes the replay of rules before V4 |
| Set them when a jar is loaded | A replacement has both kinds of jar in one process |
| A `TimeZone` subclass that depends on the thread | `Locale` is final |
| Install the defaults that each callback needs, and let callbacks with different needs exclude each other | Chosen: `ProcessDefaults`. A callback pays one fence, which was not measured, and the defaults change only while old rules are replaced |

A jar's own `setDefault` outlasted the jar, and gave its successor another hour until the next restart. Those calls are now removed; a refusal would have missed libraries.

The rewriting stays, because codecs run outside callbacks, and the charset and `Math` have no setter. Classes that are not from a deployed jar, as in a user's unit test, leave the defaults alone.

## Named time zones

`ZoneId.of("Europe/Paris")` has the rules of each JDK update, so replicas could differ during a rolling update, and a replay after one. A deployment now stores the deploying
JDK's rules as a further jar, if any class can obtain a zone. They are then part of the code for every comparison of versions.

| Option | Assessment |
|---|---|
| Refuse workers with other rules | A JDK update would stop the pipeline |
| Ship one database with Sealflow | An upgrade of Sealflow would change replays |
| Rewrite the calls that return a `ZoneId` | Misses `ZonedDateTime.parse`, formatters and reflection, which resolve zones inside the JDK |
| A default `ZoneRulesProvider` | Needs a JVM option and a parser of `tzdb.dat`, and slows every process |
| Replace the provider of only the zones that differ, and choose by the calling class | Chosen. Equal rules, the usual case, cost nothing. It reads one private field of the JDK |

`java.util.TimeZone` has a database of its own, so its lookups are rewritten, and return stored objects. A subclass over `ZoneRules` was rejected, because `GregorianCalendar`
assumes one standard offset for all years of a foreign subclass.

The verifier's loader listed the helper classes that it shares, and lacked `PortableZones`. Its rewritten copy called itself, so `deploy` refused every jar that looks up a `TimeZone`, which includes any that uses Jackson.
An independent test found that. Both loaders now share the helpers' whole package.
