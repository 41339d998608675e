# A reused log hid the events of an HTTP producer

A model-run test suspected it from the code, and a simulation confirmed it.

**Symptom.** An HTTP producer that had taken over a former member's log did not become established by its events. It could therefore expire while most members were silent.
No saved event or reported sequence number was affected: the leader uses this number only to notice appends.

**Cause.** The leader forgets the last sequence number when a name takes over a log. But an ingest node whose metadata lags still reports that of the former name,
and the leader kept the maximum. The new name's lower numbers then did not count as new events.

**Fix.** The number counts only in a report whose committed offset lies beyond the end that the log had when its last member left.

**Cost.** None.

**Test.** `ProducerNameTest.formerNamesSequenceNumbersDoNotHideTheEventsOfAGatewaysClient`
