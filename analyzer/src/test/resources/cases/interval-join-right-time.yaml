# The interval bounds each time of a pair by the other, so each branch can be sealed by either one, but not by both.
pipeline: interval_join_right_time
sources:
  orders: {fields: {order_id: int64, order_time: timestamp}, seal: [order_time]}
  payments: {fields: {order_id: int64, payment_time: timestamp}, seal: [payment_time]}
components:
  pairs:
    type: join
    inputs: {left: orders, right: payments}
    on: [order_id]
    interval: {time: order_time, right_time: payment_time, from: 0s, to: 10m}
  recent: {type: aggregate, input: pairs, by: [], sliding: {time: payment_time, size: 1h, every: 10m}, compute: {pair_count: count(*)}}
  paid: {type: map, input: pairs, select: {hour: "window(payment_time, '1h')"}}
  paid_counts: {type: aggregate, input: paid, by: [hour], compute: {pair_count: count(*)}}
  ordered: {type: map, input: pairs, add: {hour: "window(order_time, '1h')"}}
  ordered_counts: {type: aggregate, input: ordered, by: [hour], compute: {pair_count: count(*)}}
  both: {type: map, input: ordered, add: {paid_hour: "window(payment_time, '1h')"}}
  both_paid: {type: aggregate, input: both, by: [paid_hour], compute: {pair_count: count(*)}}
  both_ordered: {type: aggregate, input: both, by: [hour], compute: {pair_count: count(*)}}
sinks: [recent, paid_counts, ordered_counts, both_paid, both_ordered]
