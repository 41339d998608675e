# The pipeline of check_limits.py. Each check has a source of its own.
pipeline: limits
sources:
  retried: {fields: &fields {id: int64, time: timestamp}, producers: [few, many]}
  leading: &timed
    fields: *fields
    derived: &derived
      second: window(time, '1s')
    seal: [second]
    producers: [a]
    session_timeout: never
  wall_clock: *timed
  event_time: *timed
  orders: {fields: *fields, seal: [id], producers: [a]}
  shared_orders: {fields: *fields, seal: [id], producers: [a, b]}
  merchants: {fields: *fields, derived: *derived, seal: [id, second], producers: [a, b], session_timeout: never}
components:
  merchant_counts: {type: aggregate, input: merchants, by: [id, second], compute: &counts {event_count: count(*)}}
  leading_counts: {type: aggregate, input: leading, by: [second], compute: *counts}
  wall_clock_counts: {type: aggregate, input: wall_clock, by: [second], compute: *counts}
  event_time_counts: {type: aggregate, input: event_time, by: [second], compute: *counts}
  order_counts: {type: aggregate, input: orders, by: [id], compute: *counts}
  shared_order_counts: {type: aggregate, input: shared_orders, by: [id], compute: *counts}
sinks: [retried, merchant_counts, leading_counts, wall_clock_counts, event_time_counts, order_counts, shared_order_counts]
