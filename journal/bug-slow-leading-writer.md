# A slow writer was not replaced while its standbys followed it

A model-run review of the journal listed it. A simulated cluster reproduced it.

**Symptom.** The writer of a dense `ARRIVAL` output slowed to a twentieth during a backlog. The output stayed at its pace, although both standbys were almost idle.

**Cause.** A standby took over only if one of its own rows had waited for a second. A standby that follows the writer produces no row before it.

**Fix.** The writer's frontier says whether it has credit. A standby takes over after three seconds in which the writer had credit and advanced, and in which it kept up while its node's shards ran for less than a quarter of the time.

**Later.** One announcement without credit restarted the three seconds, and a slow writer has such a moment after each large chunk. With seeds 1 to 4 the test failed in two. Three of four announcements with credit now suffice.

**Rejected.** An absolute minimum rate adds little, since a writer that slow also misses its heartbeats. Letting standbys read ahead from time to time brings back the disjoint rows that following avoids.

**Cost.** If the feeds limit a backlog, the writer changes without gain, at most every 16 s once the hold-off has grown. A writer that is less than four times slower stays.

**Test.** `CatchUpTest.writerThatSlowsDownWhileItsStandbysFollowItIsReplaced`.
