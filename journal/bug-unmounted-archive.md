# Backups were confirmed into an unmounted directory

Found by an independent model-run test, `unmounted-archive-confirms-lost-backup`. A share was unmounted on the data nodes' host. They created the archive's directories on their own disk,
every `cluster backup` succeeded, the complete restore points were deleted, and no restore was possible.

**Cause.** A node's report stood for an object. Each process checked the owner's object once, and the cleaner deleted earlier points before it reported the missing objects of the latest.

**Fix.** `PointPublisher` lists every object of a point before it writes the manifest, and the manifest afterwards. Cleaning starts only after that. A node reads the owner's object before each upload.
The check of ownership before the manifest also keeps a fenced cluster from adding one, unless the fence falls between the two requests.

That alone left the same loss if the *leader's* share is unmounted: it took the empty directory for a new archive, claimed it, and copied everything there.

| Option for an empty directory | Result |
|---|---|
| Remember the claim in the process | A host that reboots without its mount forgets it |
| Ask the other nodes whether they see an owner | Fails if the share is gone on every host |
| **Store the claimed URL in the metadata (`ArchiveClaim`)** | Chosen. At feature level 4 only the leader's term remembers it |

A bucket cannot be unmounted, so an emptied one is still filled again.

**Cost.** Each point lists the prefixes of its objects, which the cleaner did for every third, and each upload reads one more small object. A directory that was really emptied needs another `archive` URL.

**Tests.** `ArchiveFaultTest` unmounts each subset of three nodes, with and without a restart; 10 of those 14 cases failed before. `RestorePointChecker` reads every published point of `simulate --archive`.
