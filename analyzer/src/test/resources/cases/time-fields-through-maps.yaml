# Only a copy or a window of a time field carries a timed term, whatever the field is called.
pipeline: time_fields_through_maps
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
  shifted:
    type: map
    input: events
    select: {card_id: card_id, hour: hour + card_id}
  after_shift:
    type: deduplicate
    input: shifted
    by: [card_id, hour]
  conditional:
    type: map
    input: events
    select: {card_id: card_id, hour: "CASE WHEN amount_cents < 0 THEN second ELSE hour END"}
  after_conditional:
    type: deduplicate
    input: conditional
    by: [hour]
  nested:
    type: map
    input: events
    select: {card_id: card_id, slot: "window(window(event_time, '7m'), '1h')"}
  after_nested:
    type: deduplicate
    input: nested
    by: [card_id, slot]
  swapped:
    type: map
    input: events
    select: {hour: merchant_id, merchant_id: hour}
  by_former_key:
    type: deduplicate
    input: swapped
    by: [hour]
  by_former_time:
    type: deduplicate
    input: swapped
    by: [merchant_id]
sinks: [by_former_time]
