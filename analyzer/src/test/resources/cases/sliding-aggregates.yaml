# A sliding aggregate needs a sealed time. Its output is sealed by its windows, and by no time in `by`.
pipeline: sliding_aggregates
sources:
  events:
    fields: {card_id: int64, event_time: timestamp, booked_time: timestamp}
    derived: {day: "window(event_time, '1d')"}
    seal: [event_time]
components:
  velocity: {type: aggregate, input: events, by: [card_id, day], sliding: {time: event_time, size: 10m, every: 1m}, compute: {event_count: count(*)}}
  booked: {type: aggregate, input: events, by: [card_id, day], sliding: {time: booked_time, size: 10m, every: 1m}, compute: {event_count: count(*)}}
  busiest: {type: top, input: velocity, by: [window_end], order_by: [event_count desc], limit: 3}
  daily_peaks: {type: aggregate, input: velocity, by: [card_id, day], compute: {peak: max(event_count)}}
sinks: [velocity, busiest]
