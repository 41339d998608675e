# Calls of a closed or revoked client did not end

An independent, model-run test of the clients saw `openProducer` and `commit` time out and blame the controllers after a revocation,
and outlast their timeout after `close`. An invalid producer name got 503, which means "retry".

A closed event loop drops its tasks and timers, and a refusal ended only the sessions that existed. `PendingResults` now fails pending
and later openings and commits with the cause. The gateway checks the name by the controllers' rule, and answers 400.

There is no cost. The tests are `GatewayLimitsTest.refusesAnInvalidNameAndAClosedClientAtOnce` and
`savesNothingOfAnUploadThatEndsAfterTheRevocation`.
