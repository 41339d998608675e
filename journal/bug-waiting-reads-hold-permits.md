# Waiting reads kept a producer from opening

An independent model-run test found it in plain use: 150 Python consumers polled an idle sink with a wait of 30 s. `open_producer`, which begins with a `GET`, failed after its whole timeout, and a read of another sink took 18 s.

**Cause.** A read gave up its memory between time slices, but kept one of the 64 read permits for its whole wait.

**Fix.** It gives up both, and ends its slice when a request waits for either. A separate permit for the producer's `GET` would have left the other reads and the status blocked.

**Cost.** Beyond 64 waiting reads, each opens its consumer again up to 20 times a second, as it already did beyond the gateway's memory.

**Test.** `GatewayOutageTest.readsThatWaitForRecordsDoNotBlockTheirProducer`.
