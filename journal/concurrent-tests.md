# Running the tests of all modules at once

CI took 38 minutes on 32 cores, and omitted the audit. Maven tests a module only after all that it depends on, so the four slowest
modules (`controller` or `worker`, `node`, `testkit` and `system-tests`) ran in sequence, each ending with a few long classes on an idle machine.
Then 22 reproductions of open bugs ran, whose outcome could not fail the build.

| Option | Result |
|---|---|
| More Maven threads and forks | Keeps the order of the modules |
| One Maven process for each module | Not built. It needs the modules installed in a shared local repository, and cannot balance classes across modules |
| One JVM with JUnit's parallel mode | Not built. Tests read files relative to their module, and some measure or exhaust the heap |
| Compile once, then one JVM for each class, longest first | Chosen: `bin/run-test-classes` |

In the first run, on 20 cores of a machine with a load average of 50 to 90, the build with all checks took 2.4 minutes and the 328 classes 14.7, for
250 CPU-minutes in all. The classes' times add up to 8,884 s. The 50 that take over 45 s hold 62% of that, and the longest takes 331 s, so the
order matters: `config/slow-tests.txt` starts them first. The price is a JVM start and a warm-up for each class.

The audit with three rounds of faults takes 3 minutes and 11 CPU-minutes. It runs on the unpacked archive, beside the other tests.
