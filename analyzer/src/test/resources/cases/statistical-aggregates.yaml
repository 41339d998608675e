# A sketch of distinct values only grows. The other functions can fall again, but none depends on the order of a closed group.
pipeline: statistical_aggregates
sources:
  events:
    fields: {event_time: timestamp, card_id: int64, merchant_id: int64, amount: {type: int64, min: 0}, score: float64}
    derived:
      hour: window(event_time, '1h')
    seal: [event_time]
  unsealed:
    fields: {card_id: int64, merchant_id: int64, amount: {type: int64, min: 0}}
components:
  many_cards: {type: threshold, input: unsealed, by: [merchant_id], when: approx_count_distinct(card_id) >= 10000}
  exact_estimate: {type: threshold, input: unsealed, by: [merchant_id], when: approx_count_distinct(card_id) = 10000}
  has_variance: {type: threshold, input: unsealed, by: [merchant_id], when: variance(amount) IS NOT NULL}
  high_variance: {type: threshold, input: unsealed, by: [merchant_id], when: variance(amount) > 100}
  high_median: {type: threshold, input: unsealed, by: [merchant_id], when: "approx_percentile(amount, 0.5) > 100"}
  largest_payer: {type: threshold, input: unsealed, by: [merchant_id], when: "arg_max(card_id, amount) > 100"}
  hourly_deviation: {type: threshold, input: events, by: [merchant_id, hour], when: stddev(amount) > 100}
  profiles:
    type: aggregate
    input: events
    by: [merchant_id, hour]
    compute:
      deviation: stddev(score)
      median: approx_percentile(score, 0.5)
      last_card: arg_max(card_id, event_time)
      card_count: approx_count_distinct(card_id)
sinks: [many_cards, exact_estimate, has_variance, high_variance, high_median, largest_payer, hourly_deviation, profiles]
