# A declared partition expired before its import started

**Case.** `kafka-declared-partition-expires`, from an independent, model-run test of suspected losses.

**Symptom.** Two topics fed one source, and the second import started 20 s after the first. A window closed with half of its records, and the others became dead letters.

**Cause.** A producer states only in its first session that it has no timeout. Until then, the declared member had the source's 10 s.

**Fix.** A declared member that never had a session does not expire while an import has reserved another declared member. At first any member without a timeout had that effect, which was [a regression](bug-absent-producer-never-expires.md). Before the first import starts, all members are silent and no timeout runs.

**Rejected.** Exempting every unopened member: one server that is dead at the first deployment would then hold all windows open.

**Cost.** Beside an import, a declared name that never opens must be removed by an operator. If most declared members are ordinary producers and no import has ever started, the controllers cannot know that the silent ones are partitions; such a source needs `session_timeout: never`, or its import started first.

**Test.** `UnopenedMemberTest`.

**Still open,** with an expected failure in `system-tests/known-bugs`: `partition-expires-beside-producers`. No fix keeps both promises. Take `producers: [web, east-0]`, where only `web` has connected after `session_timeout`. If `east-0` is a dead server, failure scenario 3 requires that the windows close. If it is a partition whose import starts later, promise 8 requires that they stay open. Until then the cluster receives the same messages in both runs, and a closed window cannot reopen. Only the pipeline file could tell them apart, as `session_timeout: never` does.

An attempt exempted each declared name that never had a session and ends in a digit, as the name of a partition does. The case passed, and `ProducerSetTest.aProducerThatNeverConnectsIsRemoved` never closed its windows: `producers: 120` gives servers the same names. It was undone.

A narrower rule was considered and not built: exempt such a name only while no name with the same prefix has opened as an ordinary producer. It would spare `producers: 120`, but with the servers `[east-0, west-0]`, one that never connects would hold every window open.

## Why no fix exists

Take the case's pipeline file, with a finite `session_timeout`. `web` stays connected and seals a window W, and `east-0` sends nothing.

1. In run A, `east-0` is a server that has died before its first connection. Half of the members are not most, so promise 8 requires that W's result is delivered at some time T.
2. Run B has the same messages, delays and random choices up to T. There `east-0` is a partition with a record of W, and its import starts after T. Only that command names the topic and the brokers, so no node can ask Kafka earlier.
3. Every node has the same state at T in both runs, so B also delivers W without that record. Promises 2 and 4 forbid a second result, and promise 3 requires that the record is refused.

A longer timeout only moves T. An import that stopped instead of writing dead letters would leave the same result. The runs differ only if the operator says so beforehand, with `session_timeout: never` or by starting the import.

## The narrower rule, built

An independent model-run test showed the loss again with default settings (`declared-kafka-partition-expires`: 600 of 600 records became dead letters). The proof above holds, so one of the two runs must
suffer, and a default must not lose data. `UnstartedImports` now exempts a declared name that ends in a number and has never opened, unless only ordinary producers have opened names of its prefix.
`producers: 120` with one dead server still closes its windows.

**Cost.** With the servers `[east-0, west-0]`, one that has never connected holds the windows. The stall alarm names it, and a group's own `session_timeout` overrides the rule.

An independent test of that rule found that a server `us-west-2` now held the windows. The number 0 of the prefix must therefore be declared too.

**Wrong guess: every such name can wait.** A source that declares nothing has the producer `0`, and its users open other names. That lone `0` expires as before. So a single partition beside other producers must be declared together with them, or have a prefix.

**Test.** `UnopenedMemberTest.staysWhileOnlyProducersOfOtherPrefixesHaveOpened`.

## The lone default producer: no fix

`default-producer-expires-before-opening` has a source that declares no producer. `web` opens it and seals a window W.

1. In run A, `web` is the only producer that the source ever gets. The manual of every release lets it join, so W must be delivered at some time T.
2. Run B is the same up to T. Then an import starts, whose partition has a record of W.

The pipeline file, the metadata and every message are equal up to T, so no stored fact tells B from A: the import's command has not been typed yet. Each safe default fails in A or comes too late for B:

| Default | Result |
|---|---|
| `0` waits until it opens | A never closes a window. That was [a regression](bug-absent-producer-never-expires.md) once |
| Refuse `web` until the source declares it | A stops at the upgrade |
| The import stops instead of writing dead letters | W has been delivered without the record all the same, and the partition's later records wait too |

B's record is refused with `WINDOW_SEALED`, and stays in the topic and among the dead letters. Declaring both producers gives the cluster the missing fact.
