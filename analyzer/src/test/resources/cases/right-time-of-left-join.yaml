# The right side of a left join causes no output, so its timestamps are not time fields of the result.
pipeline: right_time_of_left_join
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
  reviews:
    fields:
      event_time: timestamp
      merchant_id: int64
      card_id: int64
      amount_cents: int64
    derived:
      second: window(event_time, '1s')
      hour: window(event_time, '1h')
    seal: [second]
components:
  matched:
    type: join
    kind: left
    inputs: {left: events, right: reviews}
    on: [card_id, hour]
  by_right_time:
    type: deduplicate
    input: matched
    by: [right_second]
  by_left_time:
    type: deduplicate
    input: matched
    by: [second]
  without_hour:
    type: map
    input: matched
    select: {card_id: card_id, event_time: event_time}
  in_left_order:
    type: deduplicate
    input: without_hour
    by: [card_id]
    order_by: [event_time]
sinks: [in_left_order]
