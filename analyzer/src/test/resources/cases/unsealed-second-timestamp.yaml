# A seal on one timestamp says nothing about another timestamp of the same record.
pipeline: unsealed_second_timestamp
sources:
  events:
    fields:
      event_time: timestamp
      merchant_id: int64
      card_id: int64
      amount_cents: int64
      settled_time: timestamp
    derived:
      second: window(event_time, '1s')
      settled_day: window(settled_time, '1d')
    seal: [second]
components:
  by_settled_day:
    type: deduplicate
    input: events
    by: [card_id, settled_day]
  in_settled_order:
    type: deduplicate
    input: events
    by: [card_id]
    order_by: [settled_time, event_time]
  in_event_order:
    type: deduplicate
    input: events
    by: [card_id, settled_day]
    order_by: [event_time]
  in_reverse_order:
    type: deduplicate
    input: events
    by: [card_id]
    order_by: [event_time desc]
sinks: [in_reverse_order]
