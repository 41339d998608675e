# A reference stream delays the first release until its end. One that is sealed by key never ends.
pipeline: prefix_after_reference_join
sources:
  events:
    fields: {event_time: timestamp, merchant_id: int64}
    derived: {hour: "window(event_time, '1h')"}
    seal: [event_time]
  merchants: {fields: {merchant_id: int64, region: string}, seal: []}
  backfill:
    fields: {event_time: timestamp, merchant_id: int64, hour: timestamp}
    seal: []
  keyed_merchants: {fields: {merchant_id: int64, region: string}, seal: [merchant_id]}
components:
  inner: {type: join, inputs: {left: merchants, right: events}, on: [merchant_id]}
  outer: {type: join, kind: left, inputs: {left: events, right: merchants}, on: [merchant_id]}
  keyed: {type: join, inputs: {left: events, right: keyed_merchants}, on: [merchant_id]}
  both: {type: union, inputs: [events, backfill]}
  after_inner: {type: sequence, input: inner, by: [region], order_by: [event_time]}
  after_outer: {type: sequence, input: outer, by: [region], order_by: [event_time]}
  after_keyed: {type: sequence, input: keyed, by: [region], order_by: [event_time]}
  after_union: {type: sequence, input: both, by: [merchant_id], order_by: [event_time]}
  hourly: {type: aggregate, input: after_inner, by: [hour], compute: {event_count: count(*)}}
  # A backfilled record's hour need not contain its time.
  hourly_union: {type: aggregate, input: after_union, by: [hour], compute: {event_count: count(*)}}
sinks: [after_inner, hourly]
