# Orders joined with their returns, reviews and the customer's tier. Written after the tuning, which it did not guide.
pipeline: returns
sources:
  orders:
    fields: {time: timestamp, order_id: int64, customer_id: int64, product_id: int64, amount: int64, channel: string}
    derived: {second: "window(time, '1s')", half_minute: "window(time, '30s')"}
    seal: [second]
  returns:
    fields: {time: timestamp, order_id: int64, refund: int64, reason: string}
    derived: {second: "window(time, '1s')", half_minute: "window(time, '30s')"}
    seal: [second]
  reviews:
    fields: {time: timestamp, order_id: int64, score: int64}
    derived: {second: "window(time, '1s')", half_minute: "window(time, '30s')"}
    seal: [second]
  tiers:
    fields: {time: timestamp, customer_id: int64, credit: int64}
    seal: [time]
components:
  returned: {type: join, inputs: {left: orders, right: returns}, on: [order_id, half_minute]}
  losses:
    {type: aggregate, input: returned, by: [product_id, half_minute], compute: {refund: sum(refund)}, having: refund > 50000}
  reviewed: {type: join, inputs: {left: orders, right: reviews}, on: [order_id, half_minute]}
  ratings: {type: aggregate, input: reviewed, by: [channel, half_minute], compute: {score: avg(score), reviews: count(*)}}
  silent_returns: {type: join, kind: anti, inputs: {left: returns, right: reviews}, on: [order_id, half_minute]}
  reasons: {type: aggregate, input: silent_returns, by: [reason, half_minute], compute: {refund: sum(refund)}}
  tiered: {type: join, kind: latest, inputs: {left: orders, right: tiers}, on: [customer_id], order_by: [time], release: prefix}
  over_credit: {type: filter, input: tiered, where: amount > 9500 AND credit < 100}
sinks: [losses, ratings, reasons, over_credit]
