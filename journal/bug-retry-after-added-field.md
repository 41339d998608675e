# An added field turned unchanged retries into conflicts

Cases: unchanged-retry-refused-after-added-field and kafka-import-stops-after-added-field, from independent, model-run tests of
replacements and of the connectors.

Records had a key that the source ignored. After a replacement declared it, their retries got `SEQUENCE_CONFLICT`, and a restarted
Kafka import stopped for good, because the retry's digest covered a field that the saved digest did not.

Each entry's digests now name their field count, and `RetryResolver` hashes a retry over that many fields. Digests of the previous
release have no count. There, a retry that matches only without some last optional fields is uncompared, not a conflict.
Accepting every such match would be wrong: it acknowledges a value where null was saved.

The cost is a few bytes for each entry. The test is `GatewayLimitsTest.comparesARetryOverTheFieldsThatItsEventHad`.
