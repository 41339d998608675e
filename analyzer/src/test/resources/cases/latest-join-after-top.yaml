# `top` only removes records, so `ranked` has one record for each value of `on`.
pipeline: excessive_latest_join_after_top
sources:
  payments:
    fields: {merchant_id: int64, event_time: timestamp}
    derived:
      hour: window(event_time, '1h')
    seal: [hour]
components:
  totals: {type: aggregate, input: payments, by: [merchant_id, hour], compute: {payment_count: count(*)}}
  ranked: {type: top, input: totals, by: [hour], order_by: [payment_count desc], limit: 10}
  matched: {type: join, kind: latest, inputs: {left: payments, right: ranked}, on: [merchant_id, hour]}
sinks: [matched]
