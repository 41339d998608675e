# An empty seal covers every gate, and has no time to release a prefix by.
pipeline: end_of_stream_seal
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
    seal: []
components:
  total:
    type: aggregate
    input: events
    by: []
    compute: {total_cents: sum(amount_cents)}
  numbered:
    type: sequence
    input: events
  by_prefix:
    type: deduplicate
    input: events
    by: [card_id]
    order_by: [event_time]
    release: prefix
sinks: [by_prefix]
