# The pipeline of check_kafka.py.
pipeline: kafka
sources:
  events:
    fields: {id: {type: int64, min: 0}, time: timestamp}
    derived:
      second: window(time, '1s')
    seal: [second]
    producers: 3
components:
  counts: {type: aggregate, input: events, by: [second], compute: {event_count: count(*), id_sum: sum(id)}}
sinks: [events, counts]
