# Stalled HTTP clients held permits and locks for good

Cases: stalled-uploads-block-gateway and paused-client-locks-its-name, from an independent, model-run test of the clients.

After 64 stalled uploads a gateway served no write, and a client that did not read a large answer locked its name. Endpoints read
and wrote the socket while they held a permit and the session's lock, without a deadline.

`GatewayHandler` now receives the body before it takes a permit, and writes the answer after it has released it. `TransferDeadline`
closes a connection that makes no progress for 30 s. The server's `maxReqTime` was not chosen: it limits the whole request, so it
would end slow uploads that advance.

Bodies are now buffered. A stalled large transfer delays other large ones by up to 30 s. The tests are
`GatewayLimitsTest.servesOthersWhileUploadsStallAndClosesThose` and `servesANameWhoseEarlierClientDoesNotReadItsAnswer`.
