# A refused cursor created a subscription

A model-run review suspected it of the gateway's `PUT`, and a simulation of the client that serves it confirmed it.

**Symptom.** An opening with a foreign or expired cursor left a subscription at the oldest record, so the sink deleted nothing more.

**Cause.** `SinkConsumers` created the subscription before it validated the cursor.

**Fix.** It validates first. With an expired cursor, it opens only a subscription that exists.

**Cost.** For an absent subscription, `CURSOR_EXPIRED` comes from the opening instead of the first poll.

**Test.** `CursorHistoryTest.refusedCursorCreatesNoSubscription`.
