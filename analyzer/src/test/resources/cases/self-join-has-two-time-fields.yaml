# Each side of an inner join has its own term, even if both read one source.
pipeline: self_join_has_two_time_fields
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
    seal: [merchant_id, second]
components:
  pairs:
    type: join
    inputs: {left: events, right: events}
    on: [card_id]
  by_left_hour:
    type: deduplicate
    input: pairs
    by: [card_id, hour]
  by_right_hour:
    type: deduplicate
    input: pairs
    by: [card_id, right_hour]
  by_both_hours:
    type: deduplicate
    input: pairs
    by: [hour, right_hour]
  in_left_order:
    type: deduplicate
    input: pairs
    by: [card_id]
    order_by: [event_time]
sinks: [in_left_order]
