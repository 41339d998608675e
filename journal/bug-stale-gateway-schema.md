# A gateway parsed a body with an outdated source

Case: stale-gateway-drops-added-field, from an independent, model-run test of the clients.

A gateway that was paused during a replacement acknowledged an event and saved null in its new field. It parsed with its local
metadata, and sent through a session that had the new source.

The body is now parsed again if the session's fields or timestamp formats differ, and a held session also ends when only the formats
have changed. The cost is a second parse in that case. The test is
`GatewayLimitsTest.parsesABodyWithTheFieldsOfAReplacementThatTheGatewayHasMissed`.
