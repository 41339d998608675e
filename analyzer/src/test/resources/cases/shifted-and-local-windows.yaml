# A constant shift and a time zone keep the seal. A shift by a field does not.
pipeline: shifted_and_local_windows
sources:
  events:
    fields: {event_time: timestamp, delay_ms: int64}
    derived:
      fixed_day: window(event_time - 5 * 3600000, '1d') + 18000000
      local_day: window(event_time, '1d', 'America/New_York')
      local_hour: window(event_time, '1h', 'America/New_York')
      due_hour: window(event_time + delay_ms, '1h')
    seal: [event_time]
components:
  fixed_days: {type: aggregate, input: events, by: [fixed_day], compute: {event_count: count(*)}}
  local_days: {type: aggregate, input: events, by: [local_day], compute: {event_count: count(*)}}
  local_hours: {type: aggregate, input: events, by: [local_hour], compute: {event_count: count(*)}}
  due_hours: {type: aggregate, input: events, by: [due_hour], compute: {event_count: count(*)}}
  next_days: {type: map, input: fixed_days, select: {fixed_day: fixed_day + 86400000, previous_count: event_count}}
  growth: {type: join, kind: left, inputs: {left: fixed_days, right: next_days}, on: [fixed_day]}
sinks: [fixed_days, local_days, local_hours, growth]
