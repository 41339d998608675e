# One bad byte in `lock` broke `cluster start` and `stop`

Found by an independent, model-run test of the operator's tools. Case: `corrupt-lock-file-breaks-start-and-stop`.

**Symptom.** Both commands ended with "Input length = 1".

**Cause.** `DataDirectory` decoded `lock` and `ready` strictly, although their contents matter only while a process holds the lock.

**Fix.** Malformed bytes are replaced while decoding. A starting node rewrites both files.

**Cost.** None.

**Test.** `DataDirectoryTest.corruptLockFileBelongsToNoProcess`.
