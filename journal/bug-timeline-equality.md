# A component added to a timeline made disks look foreign

Found by CI. Two methods of `RollingUpgradeTest` failed, whose successor release adds a component to `Timeline`.

**Symptom.** After `--finish`, a restarted node stopped with "a history that the controllers lack", although the controllers' log held its timeline 7 up to its version 507. This needed a race: the node had ended before it saw the next timeline.
In the other method, three empty controllers never founded a group.

**Cause.** Timelines were compared as whole records. A disk stores only the number and the id, and a message of an earlier level omits a later component, so equal timelines differed in the added value.
The second failure became certain when the check of an empty disk changed from its timeline's number to the record.

**Fix.** `Timeline.equals` compares the number and the id. No released format has a further component, so no deployed cluster was affected.

**Test.** `RollingUpgradeTest`. Its successor for a full stop had left `Timeline` unchanged to avoid this comparison, and now adds the component too.
