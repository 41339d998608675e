# A `seal: []` source in a union only delays the first release, so the join still matches by event time.
pipeline: excessive_latest_join_after_bounded_union
sources:
  payments:
    fields: {currency: string, event_time: timestamp}
    seal: [event_time]
  live_rates:
    fields: {currency: string, event_time: timestamp, rate: int64}
    seal: [event_time]
  historical_rates:
    fields: {currency: string, event_time: timestamp, rate: int64}
    seal: []
components:
  rates: {type: union, inputs: [live_rates, historical_rates]}
  converted: {type: join, kind: latest, inputs: {left: payments, right: rates}, on: [currency]}
sinks: [converted]
