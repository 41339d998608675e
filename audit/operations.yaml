# The pipeline of check_operations.py.
pipeline: operations
sources:
  events:
    fields: {id: int64, time: timestamp, key: int64}
    derived:
      second: window(time, '1s')
    seal: [second]
    producers: [a]
    session_timeout: never
  spare: {fields: {id: int64}, producers: [a]}
components:
  ids: {type: map, input: events, select: {id: id}}
  totals: {type: aggregate, input: events, by: [key, second], compute: {id_sum: sum(id)}}
  counts:
    type: custom
    class: audit.UnboundedCounter
    order_by: [id]
    inputs: {events: events}
    outputs: {rows: {key: int64, second: timestamp, event_count: int64}}
    paths: [{from: events, to: rows, label: OW, gate: [key, second], preserves: [key, second], final: true}]
sinks: [spare, ids, totals, counts.rows]
