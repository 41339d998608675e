# A risk team's usual rules, without Java. From this directory:
#   sealflow run pipeline.yaml --input payments=payments.jsonl --output results
pipeline: risk_rules

sources:
  payments:
    fields:
      payment_id: string
      event_time: timestamp
      card_id: string
      merchant_id: string
      country: string
      amount: {type: decimal, scale: 2, min: 0}
      status: string
    derived:
      hour: window(event_time, '1h')
    seal: [event_time]

components:
  # A gateway may repeat a payment for up to three days.
  unique_payments: {type: deduplicate, input: payments, by: [payment_id], ttl: 3d}

  # Each payment with the history of its card, if it is far above the average or follows one in another country.
  unusual_payments:
    type: aggregate
    input: unique_payments
    by: [card_id]
    rolling: {time: event_time, size: 90d}
    compute:
      payment_id: payment_id
      amount: amount
      payment_count: count(*)
      average_amount: round(avg(amount), 2)
      is_quick_move: country <> lag(country) AND event_time - lag(event_time) < 3600000
    having: amount > 2.5 * average_amount OR is_quick_move

  # Bursts of declines without a pause of ten minutes.
  card_tests:
    type: aggregate
    input: unique_payments
    by: [card_id]
    session: {time: event_time, gap: 10m}
    compute:
      decline_count: count(*) FILTER (WHERE status = 'declined')
      merchant_count: count(distinct merchant_id)
    having: decline_count >= 3

  # The total so far in each hour, at most once a second.
  merchant_totals:
    type: aggregate
    input: unique_payments
    by: [merchant_id, hour]
    emit: running
    every: 1s
    compute:
      as_of: event_time
      total: coalesce(sum(amount) FILTER (WHERE status = 'approved'), 0)

sinks:
  - unusual_payments
  - card_tests
  - {stream: merchant_totals, key: [merchant_id, hour], retention: 7d}
