# One unreadable block ended its node at every start

Case: `unreadable-journal-block`, from an independent, model-run test of the logs. A journal block that read as `EIO` made
every start exit, without a file name.

**Cause.** The journal, and likewise checkpoints and spill files, assumed that corruption shows as wrong bytes.

**Fix.** `BadBlockHandler`, below `FileDisk`, returns zeros for an unreadable block, so the existing checksums and repairs apply. A write
that fails on such a block overwrites the whole block first. Any other failed write, and any failed sync, still stops the node.

**Rejected.** Treating every read error as damage. During an outage of the device both headers of each journal file would read as
zeros, and the files would be recycled. More than 64 bad blocks in a row therefore stop the node, with the file's name. For the same reason, a read overwrites nothing.

**Cost.** None without errors. Ratis's files and `identity` are not read through `FileDisk`.

**Test.** `BadBlockHandlerTest`, on a model of the kernel's errors.
