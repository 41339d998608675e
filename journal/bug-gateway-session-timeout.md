# The gateway let live producers expire

Cases: get-restores-session-timeout and refused-seal-ends-http-session, from independent, model-run tests. In both, a window closed
without a member, whose next event was late.

A `GET` opened its session with the default options, which replaced the member's `withoutSessionTimeout`. It now takes that flag
from the member's description. And `ProducerSessions` ended the session at every error, also at `SEAL_REFUSED`, which now keeps it.

The description gains one field on the wire. The test is
`GatewayLimitsTest.getKeepsTheSessionTimeoutOffAndARefusedSealKeepsTheSession`.
