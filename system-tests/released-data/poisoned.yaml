# A sealed and an unordered component, each of which stops at a negative amount.
pipeline: poisoned

sources:
  events:
    fields: {event_id: int64, event_time: timestamp, account_id: int64, amount: int64}
    seal: [event_time]
    producers: [only]
    session_timeout: never

components:
  balance:
    type: custom
    class: fixture.Balance
    inputs: {events: events}
    outputs:
      results: {account_id: int64, event_id: int64, value: int64}
    order_by: [event_time, event_id]
    release: prefix
    paths:
      - {from: events, to: results, label: OW, gate: [account_id], preserves: [account_id, event_id]}
  score:
    type: custom
    class: fixture.Score
    inputs: {events: events}
    outputs:
      results: {event_id: int64, value: int64}
    paths:
      - {from: events, to: results, label: CR, preserves: [event_id]}

sinks: [balance.results, score.results]
