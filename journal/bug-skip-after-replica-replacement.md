# A delivered record could be skipped after a replica was replaced

An independent, model-run test of the poison-record fixes found it in mode `ARRIVAL`. A simulated cluster showed it in `SEAL` and `ORDER` too.

**Symptom.** Two replicas delivered a record while the third was down. One of them lost its disk, or a spare worker replaced it. The new and the third replica failed on the record, and `skip-record` sent it to `errors`.

**Cause.** The controllers assumed that one of any two stopped replicas remembers each vote.

**Fix.** A stopped replica reports which committed output it has computed: an offset, and for a written log the rows that it lacks (`MissingRowScan`). Unless all three have stopped,
a skip needs each committed row from one of the two (`CommittedOutputCheck`). A corrected jar is still accepted, and must reproduce that output.

**Rejected.** Requiring three stops would refuse each skip while one worker is down. Marking an empty directory would miss an old copy of one.

**Cost.** A field in `ShardStatus`, of at most 32 KiB for each output of a stopped replica. If both replicas lack more than 4,096 distinct rows, the skip waits for the third.

**Remained:** [the case in which the other voter is down too](bug-skip-without-voters.md).

**Test.** `ReplacedReplicaSkipTest`.
