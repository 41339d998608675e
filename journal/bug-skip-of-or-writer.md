# A skip dropped all equal records of a component whose only path is `OR`

An independent, model-run test of the poison-record fixes found it.

**Symptom.** After one `skip-record`, 100 equal records that the component could process went to `errors`.

**Cause.** An input with an `OR` path writes state if no path is `CW` or `OW`. `StateDigest` and `CallbackGuard` tested only the labels, and treated the component as stateless.

**Fix.** Both use `Signature.getWriters`.

**Cost.** As for `OW`: one more word for each partition with an object.

**Test.** `StateDigestTest`.
