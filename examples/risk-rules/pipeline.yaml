# A risk team's usual rules, without Java. From this directory:
#   sealflow run pipeline.yaml --input payments=payments.jsonl --input fx_rates=fx_rates.csv --output results
pipeline: risk_rules

sources:
  payments:
    fields:
      payment_id: string
      event_time: timestamp
      card_id: {type: string, path: card.id}
      merchant_id: {type: string, path: merchant.id}
      country: {type: string, path: merchant.country}
      currency: string
      amount: {type: decimal, scale: 2, min: 0}
      status: string
    derived:
      hour: window(event_time, '1h')
    seal: [event_time]
  fx_rates:
    fields: {event_time: timestamp, currency: string, usd_rate: {type: decimal, scale: 8, min: 0}}
    seal: [event_time]

components:
  # A gateway may repeat a payment for up to three days.
  unique_payments: {type: deduplicate, input: payments, by: [payment_id], ttl: 3d}

  # Each payment in dollars, at the rate of its time.
  priced: {type: lookup, input: unique_payments, stream: fx_rates, on: [currency]}
  usd_payments: {type: map, input: priced, add: {usd: "round(amount * usd_rate, 2)"}}

  # Each payment with the history of its card, if it is far above the average or follows one in another country.
  unusual_payments:
    type: aggregate
    input: usd_payments
    by: [card_id]
    rolling: {time: event_time, size: 90d}
    compute:
      payment_id: payment_id
      usd: usd
      payment_count: count(*)
      night_count: count(*) FILTER (WHERE date_part('hour', event_time, 'Europe/Paris') < 6)
      average_usd: round(avg(usd), 2)
      deviation_usd: round(stddev(usd), 2)
      median_usd: approx_percentile(usd, 0.5)
      is_quick_move: country <> lag(country) AND event_time - lag(event_time) < 3600000
    having: usd > 2.5 * average_usd OR is_quick_move

  # Bursts of declines without a pause of ten minutes.
  card_tests:
    type: aggregate
    input: unique_payments
    by: [card_id]
    session: {time: event_time, gap: 10m}
    compute:
      decline_count: count(*) FILTER (WHERE status = 'declined')
      merchant_count: count(distinct merchant_id)
      last_merchant_id: arg_max(merchant_id, event_time)
    having: decline_count >= 3

  # The total so far in each hour, at most once a second.
  merchant_totals:
    type: aggregate
    input: usd_payments
    by: [merchant_id, hour]
    emit: running
    every: 1s
    compute:
      as_of: event_time
      card_count: approx_count_distinct(card_id)
      total_usd: coalesce(sum(usd) FILTER (WHERE status = 'approved'), 0)

sinks:
  - unusual_payments
  - card_tests
  - {stream: merchant_totals, key: [merchant_id, hour], retention: 7d}
