# merchant-risk, plus state that lasts for the life of each card. `sealflow bench --workload history` runs it.
pipeline: card_history

sources:
  card_events:
    fields:
      event_id: {type: int64, unique: true}
      event_time: timestamp
      merchant_id: int64
      card_id: int64
      amount_cents: int64              # negative for a refund
      currency: string
      country: string
      mcc: int64
      channel: string                  # pos, ecom or atm
      status: string                   # approved or declined
    derived:                           # computed by the runtime, never sent
      second: window(event_time, '1s')
      hour: window(event_time, '1h')
    seal: [merchant_id, second]        # also closes merchant-hours
    producers: 120

components:
  approved: {type: filter, input: card_events, where: "status = 'approved'"}

  hourly_totals:
    type: aggregate
    input: approved
    by: [merchant_id, hour]
    compute: {total_cents: sum(amount_cents), event_count: count(*)}

  # Refunds lower the sum, so the crossing event depends on the order of the events.
  fraud_holds:
    type: threshold
    input: approved
    by: [merchant_id, hour]
    order_by: [event_time, event_id]
    when: sum(amount_cents) >= 5000000
    select: {crossing_event_id: event_id, total_cents: sum(amount_cents)}

  # No seal frees the state of a card, so idle cards move to disk.
  card_profiles:
    type: aggregate
    input: card_events
    by: [card_id]
    order_by: [event_time, event_id]
    release: prefix
    emit: running
    compute: {event_count: count(*), total_cents: sum(amount_cents), last_time: max(event_time)}
    having: event_count % 50 = 0

  card_limits:
    type: threshold
    input: card_events
    by: [card_id]
    order_by: [event_time, event_id]
    release: prefix
    when: sum(amount_cents) >= 300000
    select: {crossing_event_id: event_id, event_time: event_time, total_cents: sum(amount_cents)}

sinks: [hourly_totals, fraud_holds, card_profiles, card_limits]
