# Abandoned requests took all permits of a gateway

**Case.** `abandoned-requests-block-gateway`, from an independent, model-run test of the clients.

**Symptom.** Without controllers, one client repeated a `POST` that needed a session. After 64 repetitions, open producers got no answer.

**Cause.** Each copy held a permit while it waited for its name, and then ran for its own 30 s. The HTTP server does not report closed connections. Requests under 64 different names had the same effect.

**Fix.** At most 32 requests of producers and subscription updates wait for the controllers. Requests that queue behind those, or behind one of their own name, get 503 once that queue has not advanced for 5 s.

**Rejected.** Returning the permit during the wait: the copies would still hold their memory.

**Cost.** Such a request must be repeated, where it used to wait.

**Test.** `GatewayOutageTest`.
