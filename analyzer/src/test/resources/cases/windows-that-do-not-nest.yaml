# The hour from 0:00 needs the 45 minutes from 0:45, which close at 1:30.
pipeline: windows_that_do_not_nest
sources:
  events:
    fields: {event_time: timestamp}
    derived: {period: "window(event_time, '45m')"}
    seal: [event_time]
  seconds:
    fields: {event_time: timestamp}
    derived: {mark: "window(event_time, '7s')", minute: "window(event_time, '1m')"}
    seal: [mark]
components:
  periods: {type: aggregate, input: events, by: [period], compute: {event_count: count(*)}}
  with_hour: {type: map, input: periods, add: {hour: "window(period, '1h')"}}
  hours: {type: aggregate, input: with_hour, by: [hour], compute: {event_count: sum(event_count)}}
  minutes: {type: aggregate, input: seconds, by: [minute], compute: {event_count: count(*)}}
sinks: [periods, hours, minutes]
