# `on` has a copy of `event_time`, so all right records of a key tie and their values would decide.
pipeline: missing_error_latest_join_on_copied_time
sources:
  payments:
    fields: {currency: string, quote_time: timestamp}
    seal: [quote_time]
  rates:
    fields: {currency: string, event_time: timestamp, rate: int64}
    seal: [event_time]
components:
  quotes: {type: map, input: rates, add: {quote_time: event_time}}
  converted: {type: join, kind: latest, inputs: {left: payments, right: quotes}, on: [currency, quote_time]}
sinks: [converted]
