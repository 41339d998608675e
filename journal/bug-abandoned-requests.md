# Abandoned requests took all permits of a gateway

**Case.** `abandoned-requests-block-gateway`, from an independent, model-run test of the clients.

**Symptom.** Without controllers, one client repeated a `POST` that needed a session. After 64 repetitions, open producers got no answer.

**Cause.** Each copy held a permit while it waited for its name, and then ran for its own 30 s. The HTTP server does not report closed connections. Requests under 64 different names had the same effect.

**Fix.** At most 32 requests of producers and subscription updates wait for the controllers. Requests that queue behind those, or behind one of their own name, get 503 once that queue has not advanced for 5 s.

**Rejected.** Returning the permit during the wait: the copies would still hold their memory.

**Cost.** Such a request must be repeated, where it used to wait.

**Test.** `GatewayOutageTest`.

**What the first fix missed.** An independent, model-run test of the fix found two more waits that hold a permit. Reads by subscription
(`subscription-reads-block-gateway`) now have a limit of their own. The same limit on `/v1/status` was undone: the status answers without a leader, and is needed most then.

**Open.** A `POST` reserves its memory before it enters either queue, and waits for that memory without a timeout. Large requests
that need a session therefore still take all write permits. No fix was tried; `large-abandoned-requests-block-gateway` is expected to fail.
