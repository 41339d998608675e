# Seals of idle producers filled the disks and the heaps

Cases `idle-seals-overfill-full-disk` and `idle-seals-exhaust-ingest-heap`, from an independent model-run test.

**Symptom.** During an outage of the workers, 1,000 producers with `AutoSeal.WALL_CLOCK` filled all disks in 110 s, and 2,000 exhausted heaps of 160 MiB. No node could start again.

**Cause.** A replica stored every mark, and a client sent ten a second. A full index only withdrew credit, left each log a share that was measured in bytes, and had the whole process's limit for each of its nodes.

**Fix.** Without credit, the number of a log's marks grows with the logarithm of the wait (`MarkRateLimit`), and none takes the last eighth of the reserve. Clients space their automatic seals accordingly.
A full index also limits the shares and the entries in flight, and its alarm names the heap.

**Rejected.** A fixed allowance of marks. Once idle producers have used it, the seal that would free the space cannot be stored. Any fixed rate fills the disk in a long enough outage.

**Cost.** Without credit, an automatic seal is late by up to a quarter of the wait so far, and frequent explicit seals wait too.

**Test.** `ShortDiskTest.sealsOfIdleProducersUseUpNoReserve`, `.sealsOfIdleProducersKeepTheIndexWithinItsLimit`.
