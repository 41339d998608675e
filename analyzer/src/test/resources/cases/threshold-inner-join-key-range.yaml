# The inner join makes `amount_cents` equal to a non-negative right field, so the sum only increases.
pipeline: excessive_threshold_inner_join_key_range
sources:
  payments:
    fields: {card_id: int64, amount_cents: int64}
  invoices:
    fields: {card_id: int64, amount_cents: {type: int64, min: 0}}
components:
  matched: {type: join, inputs: {left: payments, right: invoices}, on: [card_id, amount_cents]}
  alerts: {type: threshold, input: matched, by: [card_id], when: sum(amount_cents) > 5000}
sinks: [alerts]
