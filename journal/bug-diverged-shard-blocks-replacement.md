# Diverged replicas block every replacement

An independent model-run test found this. It is open, and the options below were assessed by reading, not built.

**Cause.** A stopped shard cannot reach the barrier. A corrected jar first resumes a shard that has stopped at a poison record or an exception, but a diverged replica offers no such stop.

| Option | Why it is not safe yet |
|---|---|
| Offer the stop of an exception, so that a corrected jar takes over at the checkpoint | In a stage that emits on arrival, two replicas may have agreed by chance on a delivered row. The new jar would deliver a second, different row for that record, which turns a stop into a wrong answer |
| The same in a sealed or ordered stage | Each replica keeps its differing entries, because any may have been delivered. After a restart only a comparison of all three journals can tell, which needs new messages and intact disks |
| Let a replacement retire the stage where it stands | It discards the input since its last committed output, for all its components and those behind them. That needs a barrier for each stage, and the operator's consent |

A second reading tried to narrow the third option to a stage with written logs whose components the new version removes. The barrier could omit its shards, but each ended log needs a `LogEnd` with the checksum of its last record, which only a drained replica reports.
It would also need the stored consent, and a correction would take two replacements and lose the events between them. It was not built.

The ordinary causes of divergence are [removed or found by `verify`](bug-differences-between-processes.md).

**Test.** `system-tests/known-bugs/diverged-shard-blocks-replacement` is expected to fail.
