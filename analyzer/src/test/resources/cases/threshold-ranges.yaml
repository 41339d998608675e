# Ranges follow expressions and aggregates. Each order-sensitive threshold differs from the one before it in one fact.
pipeline: threshold_ranges
sources:
  events:
    fields: {card_id: int64, event_time: timestamp, amount: {type: int64, min: 0}, fee: {type: int64, min: 0}, status: string}
    derived: {hour: "window(event_time, '1h')"}
    seal: [event_time]
components:
  any_large: {type: threshold, input: events, by: [card_id], when: amount > 100000}
  large_and_third: {type: threshold, input: events, by: [card_id], when: amount > 100000 AND count(*) >= 3}
  declines: {type: threshold, input: events, by: [card_id], when: "sum(CASE WHEN status = 'declined' THEN 1 ELSE 0 END) >= 5"}
  net_declines: {type: threshold, input: events, by: [card_id], when: "sum(CASE WHEN status = 'declined' THEN 1 ELSE -1 END) >= 5"}
  gross: {type: threshold, input: events, by: [card_id], when: sum(amount + fee) >= 500}
  net: {type: threshold, input: events, by: [card_id], when: sum(amount - fee) >= 500}
  by_status: {type: threshold, input: events, by: [card_id, status], when: "status = 'declined' AND count(*) >= 5"}
  current_status: {type: threshold, input: events, by: [card_id], when: "status = 'declined' AND count(*) >= 5"}
  fifth: {type: threshold, input: events, by: [card_id], when: count(*) = 5}
  exact_sum: {type: threshold, input: events, by: [card_id], when: sum(amount) = 5}
  hourly: {type: aggregate, input: events, by: [card_id, hour], compute: {total: sum(amount), change: sum(amount - fee)}}
  lifetime_total: {type: threshold, input: hourly, by: [card_id], when: sum(total) >= 1000}
  lifetime_change: {type: threshold, input: hourly, by: [card_id], when: sum(change) >= 1000}
sinks: [any_large]
