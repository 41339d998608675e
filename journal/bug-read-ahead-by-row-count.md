# The read-ahead of `run` was not limited by its size in the heap

Cases `run-read-ahead-exhausts-heap` and `backtest-read-ahead-exhausts-heap`, from independent model-run tests.

**Symptom.** `Java heap space`, for 60,000 rows of 10 KB in 256 MiB, and for a backtest in 1 GiB whose `lookup` adds 500 characters to each event.

**Cause.** While the cluster started, `run` held up to 2^20 parsed rows of any size. A backtest limited the archived size of its pending objects, but held their evaluated rows.

**Fix.** `ReadAheadBuffer` counts bytes, and the files share a sixteenth of the heap. `EvaluationQueue` evaluates an object in spans, and reserves the estimated size of each from the widest span so far.
The length of a span follows only from the earlier spans of its object, so the order of rows does not depend on timing. A small heap gets fewer evaluating threads, because each keeps an evaluator.

**Cost.** The first span of each object is one batch. One batch is still evaluated whole, and the spans in progress can exceed their estimate when the rows suddenly get wider.

**Test.** `ReadAheadBufferTest`, `EvaluationQueueTest`.
