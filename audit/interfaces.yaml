# The pipeline of check_interfaces.py. Each check has a source of its own.
pipeline: interfaces
sources:
  posts:
    fields: &fields {id: int64, time: timestamp}
    derived: &derived
      hour: window(time, '1h')
    seal: [hour]
    producers: [a]
    session_timeout: never
  visits: {fields: *fields, derived: *derived, seal: [hour], producers: [a], session_timeout: never}
  lines: {fields: *fields, producers: [a]}
  ticks: {fields: *fields, producers: [a]}
components:
  post_counts: {type: aggregate, input: posts, by: [hour], compute: {event_count: count(*), id_sum: sum(id)}}
  visit_counts: {type: aggregate, input: visits, by: [hour], compute: {event_count: count(*), id_sum: sum(id)}}
sinks: [post_counts, visit_counts, lines, {stream: ticks, retention: 30s}]
