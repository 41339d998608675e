# An upgrade from 0.3.0 replaced a component's Guava

An independent model-run test found this.

**Symptom.** After the upgrade, all replicas stopped with "entry N differs from the one computed before the restart", or a window counted 1 instead of 10 without any error.

**Cause.** Rules before V4 prefer the runtime's classes, so that their output replays. But 0.4.0 added Guava, Kotlin, Avro and others to the runtime, and its copies then replaced those in the jars.

**Fix.** `RuntimeLibraries` lists the artifacts of each release, and a loader hides those that the release of its rules lacked, as classes and as resources. Corrected jars still find a later library that they do not ship.

**Clusters that 0.4.0 has run.** Some were stopped and need the jars' copy. Others ran on, with `rule_upgrade: manual` or in other shards, and have committed output of the runtime's copy.

| Option | Assessment |
|---|---|
| Always the jars' copy | Stops the clusters that ran on, and their replicas differ in a rolling upgrade |
| Decide by the checkpoint's revision alone | A replica can write a checkpoint in its replay, before the mismatch that stops it |
| Try the other copy after a mismatch, and store nothing | Replicas with different checkpoints fill one open window with different copies, and differ only when it closes |
| **The checkpoint decides, and a divergence tries the other copy** | Chosen: `LibrarySelector`. Level 4 has no field for the fact, so it is a name among the settled components |

A first version retried only while it recomputed its own entries. The simulation showed a replica that had lost its entry in the crash, was outvoted, and stayed stopped.

A second one retried once, and two peers that still ran the wrong copy stopped the replica that had already changed. It now tries each copy up to four times.

The first version also stored the mark in the fingerprint. A tester noticed that 0.4.0 refuses such a checkpoint, so the worker could not have gone back.

**Cost.** State that 0.4.0 has computed with the wrong copy stays wrong.

**Tests.** `RuntimeLibrariesTest`, `LibrarySelectionTest`.
