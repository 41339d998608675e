# Idle connections exhausted the heaps

Independent model-run tests found two cases without any fault. 400 producers with a client each ended all ingest nodes (`idle-connections-exhaust-ingest-heap`), and 500 consumers ended workers
(`many-consumers-exhaust-worker-heap`), at 256 MiB.

**Cause.** Each connection kept the buffers of its largest frames, 1.25 MiB to receive and 2 MiB to send, and nothing bounded the sum.

| Option | Result |
|---|---|
| Allocate for each frame | All received bytes become garbage, also with few connections |
| Let connections keep buffers up to a sum | The first ones keep it while they are idle |
| **A connection holds a large buffer only during a frame** | Chosen. `SpareBuffers` keeps 4 MiB for each direction and event loop. A frame is dispatched before any other is read, so its buffer can be passed on at once |

**Not covered.** Frames that are partly received at the same moment, and unsent bytes, are still bounded only for each connection.

**Tests.** `FrameDecoderTest` covers the receiving side. The sending side has only its case.
