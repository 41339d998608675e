# The built-ins and the tables that release 0.4.0 has added.
pipeline: event_time

sources:
  events:
    fields: {event_id: int64, event_time: timestamp, account_id: int64, amount: int64}
    derived:
      minute: window(event_time, '1m')
    seal: [event_time]
    producers: [only]
    session_timeout: never

components:
  first_amounts: {type: deduplicate, input: events, by: [account_id, amount], ttl: 1m}
  profiles:
    type: aggregate
    input: events
    by: [account_id]
    rolling: {time: event_time, size: 1m}
    compute:
      event_id: event_id
      total: sum(CAST(amount AS decimal(18, 2)))
      deviation: stddev(amount)
      median: approx_percentile(amount, 0.5)
      previous_amount: lag(amount)
  visits:
    type: aggregate
    input: events
    by: [account_id]
    session: {time: event_time, gap: 15s}
    compute: {event_count: count(*), last_amount: "arg_max(amount, event_time)"}
  totals:
    type: aggregate
    input: events
    by: [account_id]
    emit: running
    every: 1s
    compute: {as_of: event_time, total: sum(amount), amount_count: approx_count_distinct(amount)}

sinks: [first_amounts, profiles, visits, {stream: totals, key: [account_id]}]
