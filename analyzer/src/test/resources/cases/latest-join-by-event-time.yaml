# Inputs that are sealed by time are joined by it, if that time is unambiguous.
pipeline: latest_join_by_event_time
sources:
  payments: {fields: {currency: string, event_time: timestamp}, seal: [event_time]}
  rates: {fields: {currency: string, event_time: timestamp, rate: int64}, seal: [event_time]}
  quotes: {fields: {currency: string, quote_time: timestamp, rate: int64}, seal: [quote_time]}
components:
  priced: {type: join, kind: latest, inputs: {left: payments, right: rates}, on: [currency]}
  by_arrival: {type: join, kind: latest, inputs: {left: payments, right: rates}, on: [currency], force_order: true}
  quoted: {type: join, kind: latest, inputs: {left: payments, right: quotes}, on: [currency]}
sinks: [priced]
