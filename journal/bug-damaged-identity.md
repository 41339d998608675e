# A damaged `identity` file stops its node

Found by an independent, model-run review of the manual. Case: `KB15`.

**Open.** No fix was attempted.

**Symptom.** The node refuses to start until its directory is emptied, although it repairs any other damage from its peers.

**Cause.** The file has one copy and no checksum, so damage looks like the directory of another cluster or release, which must stay unchanged.

**Test.** `system-tests/known-bugs/damaged-identity-stops-node`, which is expected to fail.
