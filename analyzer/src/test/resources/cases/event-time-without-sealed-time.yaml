# No order can replace a sealed time, and the start of a session is not sealed.
pipeline: event_time_without_sealed_time
sources:
  events:
    fields: {event_time: timestamp, settled_at: timestamp, card_id: int64}
    seal: [event_time]
  chargebacks:
    fields: {event_time: timestamp, card_id: int64}
components:
  recent_cards: {type: distinct, input: chargebacks, by: [card_id], ttl: 30d}
  pairs: {type: join, inputs: {left: events, right: chargebacks}, on: [card_id], ttl: 1h}
  priced: {type: lookup, input: events, stream: chargebacks, on: [card_id]}
  totals: {type: aggregate, input: chargebacks, by: [card_id], emit: running, every: 1s, compute: {n: count(*)}}
  profiles: {type: aggregate, input: events, by: [card_id], rolling: {time: settled_at, size: 1d}, compute: {n: count(*)}}
  disputes: {type: aggregate, input: chargebacks, by: [card_id], session: {time: event_time, gap: 1d}, compute: {n: count(*)}}
  visits: {type: aggregate, input: events, by: [card_id], session: {time: event_time, gap: 30m}, compute: {n: count(*)}}
  visits_by_start: {type: aggregate, input: visits, by: [window_start], compute: {n: count(*)}}
sinks: [recent_cards, pairs, priced, totals, profiles, disputes, visits_by_start]
