# A threshold that lost its order could not be planned, or was not monotone

A model-run review of replacements suspected both. They were shown in the planner, and not on real processes.

| Symptom | Cause | Fix |
|---|---|---|
| Valid `--stage-shards` options were refused once a threshold changed from `order` to `none` | It then fused with a component that had another count | Components with different requested counts do not fuse |
| A threshold became `none` without a refusal, while rows for which its `when` is not monotone waited upstream. Replicas could then disagree | The proof used the value ranges of the new definitions. Only a threshold that sorts remembered that its input had changed | Every threshold behind a stateful component remembers that. It is refused if it loses its order and the proof needs the ranges |

The state itself survives that change of placement.

**Cost.** The refusal also occurs if the change upstream did not affect the ranges, or no earlier row remains. Changes that an earlier release made are not remembered.

**Test.** `RemovedOrderTest`.
