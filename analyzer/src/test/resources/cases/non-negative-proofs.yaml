# A proof that a field is non-negative needs a top-level conjunct, and follows only copies.
pipeline: non_negative_proofs
sources:
  events:
    fields:
      event_time: timestamp
      merchant_id: int64
      card_id: int64
      amount_cents: int64
    derived:
      second: window(event_time, '1s')
      hour: window(event_time, '1h')
components:
  charges:
    type: filter
    input: events
    where: "card_id > 5 AND 0 <= amount_cents"
  of_charges:
    type: threshold
    input: charges
    by: [card_id]
    when: "sum(amount_cents) > 100"
  disjunction:
    type: filter
    input: events
    where: "amount_cents >= 0 OR card_id = 7"
  of_disjunction:
    type: threshold
    input: disjunction
    by: [card_id]
    when: "sum(amount_cents) > 100"
  outside_range:
    type: filter
    input: events
    where: "amount_cents NOT BETWEEN 0 AND 10"
  of_outside_range:
    type: threshold
    input: outside_range
    by: [card_id]
    when: "sum(amount_cents) > 100"
  negated:
    type: map
    input: charges
    select: {card_id: card_id, amount_cents: -amount_cents}
  of_negated:
    type: threshold
    input: negated
    by: [card_id]
    when: "sum(amount_cents) > 100"
  pairs:
    type: join
    inputs: {left: events, right: charges}
    on: [card_id]
  of_left_side:
    type: threshold
    input: pairs
    by: [card_id]
    when: "sum(amount_cents) > 100"
  of_right_side:
    type: threshold
    input: pairs
    by: [card_id]
    when: "sum(right_amount_cents) > 100"
  filter_of_another_sum:
    type: threshold
    input: events
    by: [card_id]
    when: "sum(amount_cents) FILTER (WHERE amount_cents > 0) > 100 AND sum(amount_cents) > 5"
sinks: [filter_of_another_sum]
