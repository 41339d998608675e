# Names that repeat their only HTTP request held every window open

**Case.** `retried-http-request-stops-windows`, from an independent, model-run test of the client fixes.

**Symptom.** Two new names each posted one event and repeated that request after 15 s. Neither expired, and no window closed. Nothing was lost.

**Cause.** [The earlier fix](bug-single-http-requests.md) took each advance of a log for a write. A retry appends an acknowledgement, so the names became established and formed a silent majority.

**Fix.** Ingest nodes report a log's last sequence number. Only a higher number or a new seal counts as a write.

**Cost.** One more number in each `LogReport`. An undeclared client that only repeats itself can expire when its gateway fails.

**Tests.** `SilentMajorityTest.retriesDoNotEstablishTheClientsOfAGateway` fails without the fix. The test after it covers clients that only seal.
