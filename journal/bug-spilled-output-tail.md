# A checkpoint omitted the newest spilled output

Case: `checkpoint-omits-spilled-output-tail`. Found by an independent, model-run test of the fix in [bug-unbounded-arrival-output.md](bug-unbounded-arrival-output.md), which caused it. No release had it.

## How it showed

A left join emitted 350 MB in one step into a full journal. After a restart of the workers, the last 2,357 of its 350,000 rows never arrived, and the status was healthy.

## Cause

`SpilledOutput` collects output in memory until it fills a file. A checkpoint listed only the files. Under backpressure a checkpoint takes effect before its output is committed, so its frontier included input whose output was stored nowhere.

## Fix

`ArrivalLog.writeState` first writes that tail to a file.

## Cost

One more file, of about 4 MiB at most, for each spilling output of a checkpoint.

## Test

`WorkerBackpressureTest.checkpointUnderBackpressureHoldsAllSpilledOutput`.
