# Idle reads starved other reads, and wide records ended a gateway

**Found by** an independent model-run test, with a gateway of 512 MiB.

## Idle reads

With 400 consumers waiting on an empty sink, another read took 8.4 s. With 600, a Python consumer got nothing.

**Cause.** That heap has room for one read at a time. Each idle read held it for a poll of 20 ms, slept 50 ms and queued again, so a read with records waited behind all of them.

**Fix.** While others wait, a read polls for 1 ms, and an idle one sleeps in proportion to the number of idle reads. Together they then hold the memory about half of the time.

**Cost.** Under such contention, an idle read sees a new record only after its sleep.

**Rejected.** One watcher for each sink would wake the others at once, but all of them would then queue together, and their cursors differ.

## Wide records

A sink of 900 fields with names of 100 characters ended the gateway with one read.

**Cause.** Up to 32 batches were formatted together. Their limit counts 8 bytes for each field, and the text repeats the names in every line.

**Fix.** The names count towards the batches that are formatted together, also in `consume`, and towards the records of an answer.

**Tests.** `test_idle_reads_let_other_reads_pass` and `test_wide_records.py`.
