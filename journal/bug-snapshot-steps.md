# After an upgrade from 0.3.0, shards stopped on the seal steps of a Raft snapshot

An independent model-run test found this.

**Symptom.** All replicas stopped with a `WireFormatException` if they had to replay a step that the controllers' snapshot held. No restart or replacement helped.

**Cause.** A snapshot holds its steps as bytes. Those of earlier releases were kept as they were, and later decoded at revision 4, which has one more field.
Release 0.4.0 also copied them into its own snapshots and archives, so data of level 4 can hold steps of both layouts.

**Fix.** `EncodedStep` carries the revision of the record from which it was read, and is encoded again when it is written at another. The format is unchanged: nested bytes have
the revision of their container. A step of level 4 may lack its last byte, which is unambiguous because the encoding delimits itself.

**Rejected.** Decoding every step when a snapshot is installed would cost each node that time at each start. A revision field in the snapshot could not be written at level 4, where stopped clusters are.

**Cost.** After the level rises, each snapshot encodes the steps of the earlier level again, until they are trimmed.

**Other nested encodings.** A scan of every type that is decoded without a revision found one more with revised fields, `ReplicaAttachment`, which already tells its revisions apart. Manifests, deltas,
restore chunks and engine sections store theirs.

**Test.** `ReleasedSnapshotTest`. The recorded clusters had Raft snapshots, but that of 0.3.0 holds no step, so `SnapshotRecorder` lets each release write one that does.
