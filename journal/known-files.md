# `produce` recognizes grown and renamed files

**Problem.** A file was known by one hash of its path and contents. One appended line, or a new name, saved all its lines again, and so did the 257th later command.

**Design.** Each name has a catalog of its completely sent files: path, size, a hash of the contents alone, and the creation time. A file is a known one if it starts with those contents, and has its path or has been moved from there.
Its input skips that many lines, and stores the count, so that a repetition has the same numbers. The file is still parsed from its start, which gives CSV its header and rejections their true lines.

| Question | Chosen | Rejected |
|---|---|---|
| What identifies a moved file? | Its contents, and one of: the same inode and creation time; the same modification time on another device; a truncated original | Inodes alone are reused. Contents alone would drop the second of two equal files |
| How is a moved and grown file found among 35,000? | One pass that copies the hash state at each known size with the right last byte | A hash of the first bytes makes every CSV with a long header a candidate, each with a pass of its own |
| Growth after an interruption | The interrupted input is finished from the prefixes, and the rest is a second input | Continuing it with the present files shifts the numbers of every file after the grown one |
| What may have been forgotten? | Any unknown file that is as old as the youngest forgotten one | A Bloom filter of paths fills up, and misses moved files |
| An unterminated last line grows | It is sent again if it was rejected as invalid, as half a JSON record is. Otherwise the command fails | Never sending such a line would lose the last one of most edited files |

A file without records gets no entry, since a CSV header is a prefix of unrelated files. The catalog replaced the lists of skipped files and the bookkeeping of hard links.

**Earlier releases** stored no sizes. While their inputs are in the history, an unknown file's hash is tried at every line end. A file that they sent and that has since been moved or edited cannot be recognized.
So every unknown file is refused until one command has named all files of those inputs, or has passed `--accept-unknown-files`. Refusing only files that are older than the upgrade would spare a daily job that step, but `sed -i` and most editors create a new file.

**What failed.** The first version took any file that starts with the contents of a vanished one for that file. An independent, model-run test lost records that way in a spool directory whose records have no unique field. Such a file is now refused.
The same test found that a fragment of a first record, a rename back and a hard link each hid an edit, and that an interrupted input with an incomplete last line could not be finished. That line is now rejected, and sent with the next ones.

A run on real data of 25aab069 saved every file again. Its inputs were to be told by a null list, but an absent list decodes as empty, and the test had built the record instead of decoding it.

**`--first-sequence`** saved the lines under unused numbers although earlier ones conflicted, so one inserted line saved the last record twice. `RetryGuard` now waits for the outcomes of all retries before the first new line, which costs one round trip.
It fails the command. Rejecting the remaining lines, as the gateway does, would consume a stream without saving it.

**Cost.** The history of a name grows from 0.6 MB to at most 3.5 MB. A grown file is read two more times.

**Tests.** `InputSelectionTest`, `ProduceCommandTest.grownAndRenamedFilesSaveOnlyTheirNewLines`.
