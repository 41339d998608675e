# Overload on small disks, on separate machines

## Question

Release 0.4.0 did not survive 14M events/s on nine servers with 8 GiB disks, one slow server and a cap on the disks' speed. The disks filled, three processes exited, a producer
ran out of memory, and the pipeline had not drained 230 s after the load. Each symptom has since been fixed with a small reproduction. Does the whole run now lose no process, and drain by itself with verified outputs?

One machine cannot answer that. Its processes share one disk and one page cache, so one server cannot be slow or full by itself, and no link has a backlog.
The smallest cluster with the same load for each server has three servers and a third of the rate. Release 0.4.0 runs first, to show that this size reproduces the failure.
