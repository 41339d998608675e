# The stored plan

## Problem

Each node of release c5113af loaded, analyzed and planned the pipeline file again, and exited if it got another topology. So
every change to a rule was a format change, and five fixes of wrong answers could not reach a cluster at all.

## What the plan holds

| Option | Result |
|---|---|
| Everything, with the resolved components and expressions | Rejected. Every record of the model would be a stored format, and four of them changed within the same hour (casts, windows, tables, joins) |
| Only the topology, as before | Rejected. Waits, sorts, columns and speculation would still come from the node's own analyzer |
| Every decision, with components by name (chosen) | The pipeline file already is a versioned, compatible encoding of their logic. The plan stores the `RuleVersion` by which to load it |

The plan is JSON, from the records' own names, and not `RecordCodec`, which is positional. Three fields were added in the first hour
without a migration. An unknown field is an error, since ignoring a later release's decision would give other output.

The plan follows the bundle's old encoding instead of being a component of it. A released bundle thus keeps its bytes and its fingerprint,
which checkpoints name.

## Released deployments

`migration` runs today's loader, analyzer and planner under `RuleVersion.V1`. A frozen copy of the three would have been 10,000 lines. The
risk is a rule change that forgets `V1`, so `LegacyBundlesTest` compares 769 plans that c5113af made: random pipelines and the analysis cases.

## The fixtures

- **Wrong guess:** that a test could give the recorded cluster new credentials and rewrite `identity`. Cursors contain the cluster id, which is the
  serial number of the authority. The test creates an authority with that number, so no private key is committed.
- Spill files need tens of MiB of buffered rows. 120 constant columns give that from 90,000 events, and encode to 150 KB.
- An idle replica checkpoints within a second. On a busy machine one recording had 165 of 171 checkpoints after the last output, so the recorder now fails in that case.
- The nodes' addresses are in the metadata. They are recorded on a loopback address that no test listens on, and nodes register their new ports.
