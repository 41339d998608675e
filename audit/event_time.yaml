# The pipeline of check_event_time.py: decimals, nested fields, and each rule in event time.
pipeline: event_time
sources:
  payments:
    fields:
      id: int64
      time: timestamp
      card: {type: int64, path: card.number}
      currency: string
      amount: {type: decimal, scale: 2}
    seal: [time]
    producers: [a]
    session_timeout: never
  rates:
    fields: {time: timestamp, currency: string, rate: {type: decimal, scale: 6}}
    seal: [time]
    producers: [a]
    session_timeout: never
  arrivals:
    fields: {id: int64, time: {type: timestamp, assigned: ingest}}
    producers: [a]
components:
  arrival_pairs:
    type: aggregate
    input: arrivals
    by: []
    rolling: {time: time, size: 1d}
    compute: {id: id, previous_id: lag(id), time: time}
  priced: {type: lookup, input: payments, stream: rates, on: [currency], ttl: 20s}
  converted: {type: map, input: priced, select: {id: id, value: "round(amount * rate, 2)"}}
  labels:
    type: map
    input: payments
    select:
      id: id
      minute: date_part('minute', time, 'Asia/Kathmandu')
      clock: date_format(time, 'HH:mm:ss')
      cents: split_part(CAST(amount AS string), '.', -1)
      suffix: regexp_extract(currency, '[EP](.*)', 1)
      masked: regexp_replace(currency, '[EP]', '<\0>')
  first_amounts: {type: deduplicate, input: payments, by: [amount], ttl: 30s}
  profiles:
    type: aggregate
    input: payments
    by: [card]
    rolling: {time: time, size: 45s}
    compute: {id: id, total: sum(amount), largest: max(amount), previous: lag(amount)}
  statistics:
    type: aggregate
    input: payments
    by: [card]
    sliding: {time: time, size: 50s, every: 25s}
    compute:
      variance: var_pop(amount)
      largest_id: arg_max(id, amount)
      median: approx_percentile(amount, 0.5)
      amount_count: approx_count_distinct(amount)
  sessions:
    type: aggregate
    input: payments
    by: [card]
    session: {time: time, gap: 5s}
    compute: {total: sum(amount)}
  balances:
    type: aggregate
    input: payments
    by: [card]
    emit: running
    every: 7s
    compute: {time: time, balance: sum(amount)}
sinks: [arrival_pairs, converted, labels, first_amounts, profiles, statistics, sessions, {stream: balances, key: [card]}]
