# Names that send one HTTP request hold every window open

**Case.** `single-http-requests-stop-windows`, from an independent, model-run test of the core.

**Symptom.** Two new names each posted one event beside one declared producer. Neither expired, and no window closed. Nothing was lost.

**Cause.** The gateway keeps an idle session for 60 s, which the controllers counted as contact. Each name thus became established, and the silent ones formed a majority, for which no timeout runs.

**Fix.** A producer's record stores that a gateway holds its session. Such a member is established only once its appends span a session timeout.

**What failed.** A first version ignored idle sessions on both sides of the majority. Reading it showed that a declared name that never connects would then be the only established member
beside such clients, and never expire. A gateway's session therefore still counts while it is heard.
Counting only members that have sealed would undo [the rule for a silent majority](bug-silent-majority.md) for producers that seal rarely.

**Cost.** A new component of `JoinSource`, `ProducerOptions` and `ProducerRecord`. If a gateway fails while most established members are live, its undeclared
clients whose writes span less than a timeout now expire.

**Tests.** `SilentMajorityTest.idleSessionsOfAGatewayAreNoMajority` fails without the fix. The three tests after it cover what must not change.
