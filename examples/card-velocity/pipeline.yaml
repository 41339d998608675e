# A velocity rule and a decline-then-approval rule, without Java. `sealflow bench --workload velocity` runs it.
pipeline: card_velocity

sources:
  card_events:
    fields:
      event_id: {type: int64, unique: true}
      event_time: timestamp
      merchant_id: int64
      card_id: int64
      amount_cents: int64
      currency: string
      country: string
      mcc: int64
      channel: string
      status: string                   # approved or declined
    seal: [event_time]
    producers: 120

components:
  # Every minute, the cards with at least 7 events in the last 10 minutes.
  velocity:
    type: aggregate
    input: card_events
    by: [card_id]
    sliding: {time: event_time, size: 10m, every: 1m}
    compute: {event_count: count(*), total_cents: sum(amount_cents)}
    having: event_count >= 7
  busy_cards:
    type: map
    input: velocity
    select: {card_id: card_id, last_minute: window_end - 60000, event_count: event_count, total_cents: total_cents}

  # A join stores all fields of its inputs, so these have only the needed ones.
  declined: {type: filter, input: card_events, where: "status = 'declined'"}
  declines: {type: map, input: declined, select: {card_id: card_id, event_time: event_time, decline_id: event_id}}
  approved: {type: filter, input: card_events, where: "status = 'approved'"}
  approvals: {type: map, input: approved, select: {card_id: card_id, event_time: event_time, approval_id: event_id}}

  # Each approval within 10 minutes of a decline. It waits for no seal.
  retries:
    type: join
    inputs: {left: declines, right: approvals}
    on: [card_id]
    interval: {time: event_time, from: 0s, to: 10m}

sinks: [busy_cards, retries]
