# Orders, their payments and shipments, and the price list that was valid at the order.
pipeline: joins
sources:
  orders:
    fields: {time: timestamp, order_id: int64, customer_id: int64, product_id: int64, amount: int64, region: string}
    derived: {second: "window(time, '1s')", minute: "window(time, '1m')"}
    seal: [second]
  payments:
    fields: {time: timestamp, order_id: int64, paid: int64, method: string}
    derived: {second: "window(time, '1s')", minute: "window(time, '1m')"}
    seal: [second]
  shipments:
    fields: {time: timestamp, order_id: int64, weight: int64, carrier: string}
    derived: {second: "window(time, '1s')", minute: "window(time, '1m')"}
    seal: [second]
  prices:
    fields: {time: timestamp, product_id: int64, price: int64}
    seal: [time]
components:
  paid_orders: {type: join, inputs: {left: orders, right: payments}, on: [order_id, minute]}
  revenue: {type: aggregate, input: paid_orders, by: [region, method, minute], compute: {paid: sum(paid), orders: count(*)}}
  shipped_orders: {type: join, kind: left, inputs: {left: orders, right: shipments}, on: [order_id, minute]}
  shipping:
    {type: aggregate, input: shipped_orders, by: [product_id, minute], compute: {weight: sum(weight), shipped: count(carrier)}}
  unpaid: {type: join, kind: anti, inputs: {left: orders, right: payments}, on: [order_id, minute]}
  priced: {type: join, kind: latest, inputs: {left: orders, right: prices}, on: [product_id], order_by: [time], release: prefix}
  underpaid: {type: filter, input: priced, where: amount * 50 < price}
  largest: {type: top, input: orders, by: [customer_id, minute], order_by: [amount desc, order_id], limit: 3}
  outliers: {type: filter, input: largest, where: rank = 3 AND amount > 9000}
sinks: [revenue, shipping, unpaid, underpaid, outliers]
