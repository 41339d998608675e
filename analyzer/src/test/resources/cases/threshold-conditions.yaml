# A threshold is confluent only if every comparison is monotone against a bound that is constant in the group.
pipeline: threshold_conditions
sources:
  events:
    fields:
      event_time: timestamp
      merchant_id: int64
      card_id: int64
      amount_cents: int64
    derived:
      second: window(event_time, '1s')
      hour: window(event_time, '1h')
components:
  bound_from_key:
    type: threshold
    input: events
    by: [card_id]
    when: "count(*) > card_id"
  bound_from_record:
    type: threshold
    input: events
    by: [card_id]
    when: "count(*) > amount_cents"
  equality:
    type: threshold
    input: events
    by: [card_id]
    when: "count(*) = 3"
  negation:
    type: threshold
    input: events
    by: [card_id]
    when: "NOT (count(*) >= 3)"
  range:
    type: threshold
    input: events
    by: [card_id]
    when: "count(*) BETWEEN 3 AND 5"
  two_aggregates:
    type: threshold
    input: events
    by: [card_id]
    when: "max(amount_cents) > count(*)"
  reversed_minimum:
    type: threshold
    input: events
    by: [card_id]
    when: "0 > min(amount_cents) AND count(distinct merchant_id) >= 2"
  rising_minimum:
    type: threshold
    input: events
    by: [card_id]
    when: "min(amount_cents) > 0"
  latest_time:
    type: threshold
    input: events
    by: [card_id]
    when: "max(event_time) >= TIMESTAMP '2026-01-01T00:00:00Z'"
sinks: [latest_time]
