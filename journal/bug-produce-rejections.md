# `produce` lost and spliced rejections

**Cases.** `produce-stream-loses-rejections` and `parallel-produce-corrupts-rejections`, found by independent, model-run tests of the connectors and clients.

**Symptom.** A stream that was stopped by a signal had listed none of its 20 late lines. Commands that shared `rejected.jsonl` wrote into each other's lines.

**Cause.** The file had a buffer of 8 KB, which was written when it was full or closed. Also, a batch's refusals were collected only when the next batch arrived.

**Fix.** Each line is one unbuffered append. Before the reading thread blocks on its input, it polls for outstanding outcomes.

**Rejected.** A shutdown hook misses SIGKILL. Waiting for the outcomes whenever the pipe is empty would limit a stream to one pipe buffer for each round trip.

**Cost.** One system call for each rejected row.

**Tests.** `ProduceCommandTest.idleStreamHasWrittenItsRejections`, `RejectionFileTest`.
