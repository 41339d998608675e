# Lagging key seals end all workers

Case: `lagging-key-seals-end-all-workers`, which is expected to fail. Found by an independent, model-run test of the window spilling.

**Symptom.** One producer sends and seals 32 merchants in turn, and a second seals them only afterwards. At its first seals, all three
workers of a threshold placed `none` run out of heap.

**Probable cause.** Idle windows outgrow the heap on disk, and the seal of one key loads each window that it closes in part. This is not confirmed.

**Open.** No fix was tried. Loading only the partitions of the sealed keys would remove that load.
