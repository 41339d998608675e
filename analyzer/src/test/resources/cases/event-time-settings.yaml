# Each setting that measures event time needs release by prefix, and no order. Without its ttl, `cards` needs nothing.
pipeline: event_time_settings
sources:
  events:
    fields: {event_time: timestamp, card_id: int64, amount: {type: decimal, scale: 2, min: 0}}
    derived:
      hour: window(event_time, '1h')
    seal: [event_time]
components:
  cards: {type: distinct, input: events, by: [card_id]}
  recent_cards: {type: distinct, input: events, by: [card_id], ttl: 30d}
  limits: {type: threshold, input: events, by: [card_id], when: sum(amount) >= 500.25}
  recent_limits: {type: threshold, input: events, by: [card_id], when: sum(amount) >= 500.25, ttl: 30d}
  pairs: {type: join, inputs: {left: events, right: events}, on: [card_id], ttl: 1h}
  totals:
    {type: aggregate, input: events, by: [card_id, hour], emit: running, every: 5s, compute: {total: sum(amount)}}
  profiles:
    type: aggregate
    input: events
    by: [card_id]
    rolling: {time: event_time, size: 90d}
    compute: {event_time: event_time, total: sum(amount), previous_amount: lag(amount)}
  visits: {type: aggregate, input: events, by: [card_id], session: {time: event_time, gap: 30m}, compute: {n: count(*)}}
  priced: {type: lookup, input: events, stream: profiles, on: [card_id]}
  visits_by_end: {type: aggregate, input: visits, by: [window_end], compute: {n: count(*)}}
sinks: [cards, recent_cards, limits, recent_limits, pairs, totals, profiles, visits, priced, visits_by_end]
