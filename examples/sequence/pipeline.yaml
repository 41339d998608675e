# Gives every event a gapless number in one global order. `sealflow bench --workload sequence` runs it.
pipeline: event_sequence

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
    producers: 120

components:
  numbered_events: {type: sequence, input: card_events}

  event_numbers:
    type: map
    input: numbered_events
    select: {event_id: event_id, merchant_id: merchant_id, sequence_number: sequence_number}

sinks: [event_numbers]
