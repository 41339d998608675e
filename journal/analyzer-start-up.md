# Start-up time of `analyze`

The target is under 1 s for Pivara's 60 components, JVM start and advice included, and under 5 s for 6,000 (Pivara's
components repeated 100 times) without advice. The first version took 1.36-1.44 s and 3.2-4.6 s.

All figures are wall time on a 32-core AMD EPYC that other builds shared, so the load average is given with each.

## Where the time went

Class initialization times of one 1.35 s run (load 18): JVM 0.11 s, picocli 0.23 s, YAML and type checking 0.42 s,
analysis 0.14 s, advice 0.41 s, report 0.05 s. A profile of the 6,000 components was flat, so the cost is cold code and
not one algorithm.

## Options

Medians of five alternating runs of `java` without the launcher, at load 17-22:

| Option | Time | Kept |
|---|---|---|
| None | 1.34 s | |
| Class path without Netty, Ratis and Kafka | 1.24 s | No: a second class path to maintain |
| Dynamic CDS archive | 1.06 s | No |
| CDS and `-Xmn16m` | 1.04 s | No |
| CDS and fewer picocli converters | 0.98 s | No: within the noise |
| CDS and `CompileThresholdScaling=0.2` | 1.40 s | No. The guess that earlier compilation helps was wrong |
| AOT cache | 0.94 s | Yes, in `bin/sealflow` |

Two changes to the advice, which reloads and analyzes Pivara 17 times, have no gain that rose above the noise:

- Reusing the components that an edit leaves unchanged: 1.33-1.43 s before and 1.34-1.35 s after (load 19 and 22).
- Searching for eight components in parallel: medians of 1.66 s against 1.75 s with one thread, at load 65.

Measure both again on an idle machine, and remove them if they gain nothing.

With C1 only, the code cache is small, and reaching its threshold caused a full collection of 0.57 s in the profiled run
of 6,000 components. The launcher sets `ReservedCodeCacheSize`.

## Result

Through `bin/sealflow` at load 65, twice the core count: 1.63-1.81 s for 60 components, and 3.83-4.71 s for 6,000. The
first target is therefore not confirmed; it needs an idle machine.

## Second round

| Change | Measured | Kept |
|---|---|---|
| None, idle machine | 0.86 to 1.09 s | |
| Creating the training run's credentials in another JVM. One cached class that refers to Bouncy Castle made every JVM verify two signed jars, 0.13 s in the class log | 0.75 to 0.93 s, with a cache that had grown from 57 to 79 MB | Yes |
| A cache of 23 MB for `analyze` alone, because the JVM loads every cached class | Medians of 11 alternating runs under load, without the launcher: 0.82 s to 0.64 s; minima 0.65 s and 0.58 s | Yes |
| Excluding picocli's SQL converters and closures | 0.65 s against 0.64 s | No |

The launcher's checksum of all sources takes 34 ms, and so does finding the JDK. picocli's 200 classes take about
0.1 s, because their class file version is too old for the cache.
