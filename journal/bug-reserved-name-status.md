# A reserved producer name got 503 for good

An independent, model-run test of the clients suspected it.

**Symptom.** Each HTTP request under a name that a Kafka import had reserved got 503, which tells a client to retry.

**Cause.** The client library reports every refused opening as `OPEN_FAILED`.

**Fix.** The call that precedes a gateway's opening now checks the reservation too. Its refusal is a 400 that names the import.

**Cost.** None.

**Test.** `KafkaImportNamesTest.gatewayRefusesAReservedNameWithoutAdvisingARetry`.
