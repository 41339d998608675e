# Lagging key seals end all workers

Case: `lagging-key-seals-end-all-workers`. Found by an independent, model-run test of the window spilling.

**Symptom.** One producer sent and sealed 32 merchants in turn, and a second sealed them only afterwards. At its first seals, all three
workers of a threshold placed `none` ran out of heap.

**Cause.** Windows could outgrow the heap on disk, while three parts assumed that each one fits.

- A step, a sweep or a scan of panes loaded the whole window, even for one key.
- To protect that load, a window above the budget spilled only when idle. The larger its part in memory, the less often it was idle. The two most recent windows never spilled while in use.
- A restore spilled a window only after all of it had been read.

**Fix.** A window that does not fit stays on disk. A close loads the sealed keys, deletes matches in the files, or finishes them in ascending key ranges (`KeyRangeLoader`),
in the same chunks as a replica without spills. A visit loads and rewrites one part at a time. Windows in use spill at any size, also during a restore.
The most recent ones start only above the limit at which shards wait for a step, so jobs that fit keep their speed.

**Failed.** Changing only the close passed its unit tests, and the case still ended all workers. A log of the state's size showed the second cause.
At first one large batch could also pass the limit for recent windows before the shard had waited, which `WorkerBackpressureTest` detected.

**A sibling.** If two stored tables were restored into one shared table, a partition that spilled between them existed twice. The restore now loads it first.

**Cost.** A step that closes key ranges scans each oversized window that it touches. Closing a window with results takes one scan for each sixteenth of the heap, so the time grows with the square of its size.
A visit of such a window is one call on the event loop. The rewrites of a close or a visit do not check the free disk space, and can need the window's size once more.

**Test.** `OversizedWindowTest`. The case also passed with one window and a restart of all workers, and with an aggregate over two windows.
