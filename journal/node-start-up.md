# Start-up cost of a node

**Problem.** `cluster start` for ten nodes took 5.4 s on 32 cores, but each node had used 4 to 7.7 CPU-seconds by then. On two cores that is over 20 s before a demo or a test begins.

All figures are from a shared 32-core machine with a load average of 13 to 22. One node with four roles, from `exec` to registration, one or two runs each:

| Variant | Wall, s | CPU, s |
|---|---|---|
| First version | 3.0 | 6.6 |
| `-XX:MetaspaceSize=128m` | 2.9 | 6.2 |
| and the key parsed by the JDK instead of Netty | 2.8, 3.1 | 6.1, 6.6 |
| and the HTTP server's TLS context built without Netty | 3.1, 2.7 | 5.9, 5.6 |
| and the ahead-of-time cache (kept) | 1.1, 1.1 | 2.3, 2.5 |
| Instead of the cache: C1 only | 2.3 | 2.9 |
| Dynamic CDS archive, with Bouncy Castle still loaded | 2.2 | 4.7 |
| Ahead-of-time cache, with Bouncy Castle still loaded | 1.6 | 3.6 |

- Over half of the CPU time was the JIT compilers'. C1 alone would save it but slow the data path, so only short commands use it.
- The class log showed 610 Bouncy Castle classes, whose signed jars must be verified and cannot be cached. The first guess, Netty's key parser, gained nothing alone: Netty's JDK server context loads the provider too.
- The default metaspace threshold caused a full collection of 99 ms during start-up.

Ten nodes, alternating, three runs each: 51.0, 52.1 and 50.6 CPU-seconds and 6.3 to 6.6 s without the cache; 21.0, 20.6 and 20.2 CPU-seconds and 4.2 to 4.4 s with it. Training costs about 12 s once for each build.

**Ending with the launcher.** A shutdown hook does not run after SIGKILL, so each node exits when its standard input ends. A stopped process cannot notice that; it is therefore paused by a shell that resumes it when its own input ends.

## Signed jars in the cache again

Every command and node had become 0.25 s slower. The default of `credentials --valid-for` loaded `CertificateAuthority` during the training run, so each start
verified Bouncy Castle's signed jars. Picocli also called the inherited version provider, which reads all jars, at every start: about 30 ms. Without both,
a `consume` that fails at once takes a median of 0.55 s instead of 0.86, against 0.51 in release 0.1.0 (seven alternating runs, busy machine).
