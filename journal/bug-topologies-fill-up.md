# Replacements were refused for good after 7 MiB of topologies

A documented limit, which a model-run review of the manual listed as a bug. Case: `topologies-fill-up`.

**Symptom.** The seventh version of a wide pipeline was refused, and so would be about the 700th of the 60-component example.

**Cause.** One record, the deployment, held the stages, feeds and outputs of all versions, and had to fit a metadata change twice.

**Fix.** The deployment holds only the active version. An activation moves its predecessor's elements to an `EndedTopology` record, without the schemas that
nothing reads. Each copy of the metadata joins the records, so ids, cursors and truncation are unchanged. Two siblings would have been the next limits:
a retired version now omits the sink schemas that it shares with the next, and the version status lists only the latest versions, up to about 1 MiB.

| Option, not built | Why |
|---|---|
| Forget a version once its logs are truncated | A cursor at its end is still valid, and one unread record would keep the limit |
| Remove names and schemas within the one record | It only raises the number of versions |

**Cost.** A new record and four new fields in the metadata. Each version still leaves its stage names, log ends and changed sink schemas in every node's memory, and the leader's
truncation visits them. The 7 MiB now apply to one version, with all sources and sink names that the cluster has had.

**Test.** `ManyVersionsTest`. `NextVersionTest` tested the old limit; it now tests the new one, and joins random versions.
