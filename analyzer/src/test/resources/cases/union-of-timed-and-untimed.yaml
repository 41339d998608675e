# A union has the terms of all its inputs, and a gate must cover each.
pipeline: union_of_timed_and_untimed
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
  batches:
    fields:
      event_time: timestamp
      merchant_id: int64
      card_id: int64
      amount_cents: int64
    derived:
      second: window(event_time, '1s')
      hour: window(event_time, '1h')
    seal: [card_id]
components:
  merged:
    type: union
    inputs: [events, batches]
  by_hour:
    type: deduplicate
    input: merged
    by: [merchant_id, hour]
  by_card:
    type: deduplicate
    input: merged
    by: [card_id]
  by_prefix:
    type: deduplicate
    input: merged
    by: [card_id]
    order_by: [event_time]
  by_card_and_hour:
    type: deduplicate
    input: merged
    by: [card_id, hour]
sinks: [by_card_and_hour]
