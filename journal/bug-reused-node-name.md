# `drain` selected a departed node of the same name

Found by an independent, model-run test of the operator's tools. Case: `drain-selects-removed-node-of-same-name`.

**Symptom.** The command exited with 0, and the running node stayed undrained.

**Cause.** Departed nodes stay registered, and the first record with the name was taken.

**Fix.** The live node is preferred, then one that the call would change, then the highest id.

**Cost.** None.

**Test.** `ReusedNodeNameTest`.
