# Diverged replicas blocked every replacement

An independent model-run test found this.

**Cause.** A stopped shard cannot reach the barrier. A corrected jar first resumes a shard that has stopped at a poison record or an exception, but a diverged replica offers no such stop.

| Option, assessed by reading | Why not |
|---|---|
| Let a corrected jar take over at the checkpoint | In a stage that emits on arrival, two replicas may have agreed by chance on a delivered row. The new jar would deliver a second, different row for that record. In a sealed or ordered stage it would overwrite entries that may have been delivered |
| Resume the shard, and discard the component's further output | Later stages would close their windows over incomplete input, and deliver wrong results |
| Adopt one replica's output | It delivers what only one replica has computed, and diverges again |

**Fix.** A replacement **abandons** a stage with two diverged replicas of a shard, and every stage behind it, if the new version has none of their components. Removal is the operator's consent:
`--reset` could not be, because a stateless component starts empty with or without it. The workers close those replicas at the pause, and their logs end where they stand, so no offset is ever written twice.

- A written log ends where the controllers close it.
- For a computed log, each replica syncs and reports its running hashes. The log ends after the longest prefix that two hold or one knows to be committed. The committed offsets alone would not do, because a restart forgets them.
  All three must report, because the missing one may have committed more with either peer.

An earlier reading had rejected this because the ends lack the checksum of their last record. The ends of earlier releases lack it too, and every reader accepts that.

**Failed first.** With a changed jar, the client tried to correct the shard and waited for its backlog. `BarrierReporter` compared reports by their encoding at level 4, which threw for the new field.

**The fix lost events.** An independent test of it kept a keyed sink of a `union` of the diverged component and a healthy source. The stage that orders such a sink has no component, so nothing refused its abandonment,
and the sink lacked the 15 to 25 healthy records that were in flight. Such a sink must now be removed or renamed too. Draining only the healthy feeds of that stage was not built.

**Cost.** The abandoned components, also those fused with the diverged one, lose their state and never process the input before the barrier. A corrected component needs another name, or a second replacement.
The end can omit a delivered entry only if two replicas agreed on it by chance, one of them lost its disk, and the other never learnt of the commit or restarted since.

**Tests.** `DivergedShardTest`, `AbandonedLogsTest`. The former reproduction on real processes passes.
