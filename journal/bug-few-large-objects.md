# A few large custom objects among many small ones ended all workers

**Found by** an independent model-run test.

**How it showed.** 100,000 keys had objects of 12 bytes, and 400 grew to 800 KB. The state counted as 14 MB, nothing was evicted, and all workers of 256 MiB exited, again after each restart.

**Cause.** Every custom object counted as the mean of a uniform sample, which almost never hit the large ones.

**Fix.** `LargeObjects` keeps the size of each custom object from 2 KiB on. A load and the backup before a callback know that size already. An object grows by at most what its callbacks allocate, which the JVM counts for each thread. So it is encoded again after one callback has allocated 2 KiB, or, if it is large, after its callbacks have allocated its size. The sample remains for small objects. A chunk of a component with such objects has at most 32 rows.

Sampling the accessed slots was rejected: one sample of 100 KB would use the credit of 25,000 rows. Encoding after every callback would double the cost of the backup for small objects, and take quadratic time for large ones.

**Cost.** Two reads of the allocation counter for each writing callback, the shorter chunks, and one more encoding of large objects in a restore. With objects of 16 bytes, an engine took 239 ns for each row instead of 190, on a busy machine.

**Test.** `StateGrowthTest.fewLargeObjectsCountAlsoAfterARestart`, and the workload `GROWING_OBJECTS`.
