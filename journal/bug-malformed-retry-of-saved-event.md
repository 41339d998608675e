# After an upgrade, the retry of a saved event got `INVALID_EVENT`

An independent model-run test found this.

**Cause.** Release 0.3.0 saved a record that later releases refuse. `RecordSender` knew that its sequence number had an event, but kept the code that means "not saved". A client that corrects such a record and sends it under a new number saves it twice.

**Fix.** A malformed record whose number has an event gets `OUTCOME_UNKNOWN`, because it has no values to compare. Immutable input still counts as a duplicate.

**Not covered.** A number that is older than the last 1,024 gaps may have been a gap itself, and still gets the rejection.

**Test.** `RecordSenderTest`.
