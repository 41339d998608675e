# The pipeline of check_large_events in check_storage.py: each placement emits the whole payload.
pipeline: large
sources:
  events:
    fields: {id: int64, time: timestamp, payload: string}
    derived:
      hour: window(time, '1h')
    seal: [hour]
    producers: [a]
components:
  sorted: {type: deduplicate, input: events, by: [id, hour], order_by: [id]}
  numbered: {type: sequence, input: sorted}
sinks: [events, sorted, numbered]
