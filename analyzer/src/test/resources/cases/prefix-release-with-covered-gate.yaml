# `hour` in `by` only splits the state, so it does not prevent release by prefix behind a `seal: []` source.
pipeline: excessive_prefix_refused_for_covered_gate
sources:
  events:
    fields: {event_id: int64, event_time: timestamp}
    seal: [event_time]
  history:
    fields: {event_id: int64, event_time: timestamp}
    seal: []
components:
  merged: {type: union, inputs: [events, history]}
  windowed: {type: map, input: merged, add: {hour: "window(event_time, '1h')"}}
  unique_events: {type: deduplicate, input: windowed, by: [event_id, hour], order_by: [event_time], release: prefix}
sinks: [unique_events]
