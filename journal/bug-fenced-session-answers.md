# A fenced session answered requests that append nothing

Case: seal-returns-stale-next-sequence, from an independent, model-run test of the clients.

A seal that added nothing completed locally. A gateway whose session another gateway had just fenced thus returned an old
`next_sequence`, and the client's next events went under used numbers: 95 of 40,100 were lost.

A seal or a retry now completes only with the commit of an entry that was appended after the call. If there is none,
`ProducerSession` appends `LogEntry.Acknowledged`. Opening a new session for each seal was not chosen, because it needs the
controllers.

Such a request now costs a round trip and a small entry. The test is `ProducerTest.fencedSessionFailsARequestThatAddsNothing`.
