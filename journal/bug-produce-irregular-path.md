# One path that was no regular file made `produce` save all files again

**Case.** `produce-irregular-path-duplicates-files`, found by an independent, model-run test of the connectors.

**Symptom.** A dangling symbolic link in an input directory, or a pipe beside a file, made a repeated command save the unchanged files twice.

**Cause.** An input has fingerprints only if all its paths are regular files. Any other path turned the whole command into a stream.

**Fix.** A dangling link, or a file that vanishes before it is hashed, fails the command before it sends anything. Files beside a stream need `--new-input` or `--first-sequence`.

**Rejected.** Refusing the mix only if the history knows one of its files: the first mixed command records none, so its repetition would pass. Ignoring a dangling link: its target may be on a volume that is not mounted.

**Cost.** A command that mixes files and streams must be split.

**Tests.** `ProduceCommandTest.filesBesideAStreamAreRefusedBeforeAnyIsSavedAgain`, `InputFilesTest.danglingLinkIsRefusedBeforeAnyFileIsRead`.
