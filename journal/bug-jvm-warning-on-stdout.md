# A JVM warning failed the audit

**Found by** a model-run repetition of CI's audit on a loaded machine, in one of seven runs.

**Symptom.** The thread that reads a client's results ended with a `JSONDecodeError` at character 6, and the audit then reported no progress.

**Cause.** The JVM writes its warnings to the standard output, and they start like `[0.003s]`. The line itself was not recorded.
The likeliest warning is that another process has locked the JVM's file in `hsperfdata`: with that file locked on purpose, the output gives the same error. It did not occur by itself in 5,964 concurrent starts.

**Fix.** The audit's clients, and every JVM whose output a test parses, write warnings to the standard error or nowhere. That covers any warning, and the audit's client logs would now show it. `bin/sealflow` and the nodes use no such file.

**Test.** None in CI. With the file locked and these options, the standard output stays empty.
