# Small sinks of each coordinated placement, which check_rate.py can recompute for millions of events.
pipeline: rate
sources:
  events:
    fields: {id: int64, time: timestamp, key: int64, amount: int64}
    derived:
      second: window(time, '1s')
    seal: [second]
    producers: [p0, p1, p2, p3]
    session_timeout: never
components:
  totals:
    type: aggregate
    input: events
    by: [key, second]
    compute: {total: sum(amount), event_count: count(*), id_sum: sum(id)}
  holds:
    type: threshold
    input: events
    by: [key, second]
    order_by: [id]
    when: sum(amount) >= 3000
    select: {crossing_id: id, total: sum(amount)}
  numbered: {type: sequence, input: events}
  numbered_seconds:
    type: aggregate
    input: numbered
    by: [second]
    compute:
      id_sum: sum(id)
      number_sum: sum(sequence_number)
      number_checksum: sum(sequence_number * sequence_number % 1000003)
sinks: [totals, holds, numbered_seconds]
