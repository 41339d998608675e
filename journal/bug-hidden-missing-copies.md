# Two losses of redundancy stayed hidden

A model-run review suspected both, and an independent, model-run test reproduced the first as `drained-controller-hides-lost-quorum`. Each let one further ordinary fault lose data.

| | A drained controller | A zone that had been down for five minutes |
|---|---|---|
| How it showed | The status was `drained` and healthy while it was down or repairing, so the manual allowed replacing another disk | Closed segments kept two copies in one zone after the lost zone had returned |
| Cause | A drain moves logs and shards, but not the metadata | `SegmentMover` moved only copies on dead or draining nodes |
| Fix | Such a controller is shown as `down` or `repairing`, and its absence is a problem | It adds a copy in a missing zone, and drops another once that is complete |
| Cost | None | The segments are copied once more |
| Test | `DrainedControllerTest` | `LogPlacementTest.closedSegmentsReturnToAZoneAfterALongOutage` |
