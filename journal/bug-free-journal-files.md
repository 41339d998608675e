# Free journal files kept a full disk full

A model-run review suspected it, and a simulation confirmed it. After a backlog, a journal kept up to 2 GiB of empty files, even when
checkpoints and spills then had no space.

**Cause.** The free space was checked only at the moment at which a file was recycled.

**Fix.** The journal's maintenance deletes free files while the disk has less than twice the reserve. That costs one query of the free space in each round.

**Test.** `FileJournalTest.deletesItsFreeFilesWhenOtherDataFillsTheDisk`.
