# Small sinks of each placement, which rate_expected.py can recompute for millions of events.
pipeline: rate
sources:
  events:
    fields: {id: int64, time: timestamp, key: int64, amount: int64}
    derived:
      second: window(time, '1s')
    seal: [second]
    producers: [p0, p1, p2, p3]
    session_timeout: never
components:
  totals:
    type: aggregate
    input: events
    by: [key, second]
    compute: {total: sum(amount), event_count: count(*), id_sum: sum(id)}
  holds:
    type: threshold
    input: events
    by: [key, second]
    order_by: [id]
    when: sum(amount) >= 3000
    select: {crossing_id: id, total: sum(amount)}
  numbered: {type: sequence, input: events}
  numbered_seconds:
    type: aggregate
    input: numbered
    by: [second]
    compute:
      id_sum: sum(id)
      number_sum: sum(sequence_number)
      number_checksum: sum(sequence_number * sequence_number % 1000003)
  sampled: {type: filter, input: events, where: id % 101 = 0}
  # One sliding aggregate for each way to compute a window (docs/windows.md).
  sliding_totals:
    type: aggregate
    input: events
    by: [key]
    sliding: {time: time, size: 5s, every: 1s}
    compute: {total: sum(amount), event_count: count(*)}
  sliding_extremes:
    type: aggregate
    input: sampled
    by: [key]
    sliding: {time: time, size: 6s, every: 2s}
    compute: {least_amount: min(amount), greatest_amount: max(amount)}
  sliding_distinct:
    type: aggregate
    input: sampled
    by: [key]
    sliding: {time: time, size: 4s, every: 2s}
    compute: {amount_count: count(distinct amount)}
  charges: {type: filter, input: sampled, where: amount > 0}
  refunds: {type: filter, input: sampled, where: amount <= 0}
  pairs: {type: join, inputs: &inputs {left: charges, right: refunds}, on: [key], interval: {time: time, from: -20ms, to: 30ms}}
  left_pairs: {type: join, kind: left, inputs: *inputs, on: [key], interval: {time: time, from: 1490ms, to: 1500ms}}
  unmatched: {type: join, kind: anti, inputs: *inputs, on: [key], interval: {time: time, from: -2s, to: 0s}}
  # A cycle, which emits the hops 0 to 3 of some ids.
  cycled: {type: filter, input: sampled, where: id % 10 = 0}
  first_hops: {type: map, input: cycled, select: {id: id, hop: 0}}
  all_hops: {type: union, inputs: [first_hops, next_hops]}
  hops: {type: distinct, input: all_hops, by: [id, hop]}
  next_hops: {type: map, input: hops, select: {id: id, hop: (hop + 1) % 4}}
  # State for 500,000 keys, so that checkpoints overlap with steps. rate_cards.py recomputes the checksums.
  card_events: {type: filter, input: events, where: id % 4 = 0}
  cards:
    type: map
    input: card_events
    select:
      id: id
      time: time
      period: window(time, '20s')
      key: id * 2654435761 % 4294967291 % 500009
      amount: amount
  # Each card has one name, of 1 to about 400 bytes.
  named_cards:
    type: map
    input: cards
    add:
      name: >-
        CAST(key AS string) || CASE WHEN key % 500 = 1 THEN replace('....................', '.', '-a-long-part-é-漢')
        WHEN key % 2 = 1 THEN '-card-é' ELSE '' END
  balances:
    type: aggregate
    input: named_cards
    by: [name]
    order_by: [time, id]
    emit: running
    compute: {key: key, time: time, value: sum(amount)}
  bursts:
    type: custom
    class: audit.RunningDigest
    parameters: {gap_ms: 5000}
    order_by: [time, id]
    release: prefix
    inputs: {events: cards}
    outputs: {rows: {key: int64, time: timestamp, digest: int64}}
    paths: [{from: events, to: rows, label: OW, gate: [key], preserves: [key, time]}]
  card_holds:
    type: threshold
    input: named_cards
    by: [name, period]
    order_by: [time, id]
    when: sum(amount) >= 1500
    select: {key: key, value: id}
  balance_seconds: {type: map, input: balances, add: {second: "window(time, '1s')"}}
  burst_seconds: {type: map, input: bursts.rows, add: {second: "window(time, '1s')", value: digest}}
  balance_checksums:
    type: aggregate
    input: balance_seconds
    by: [second]
    compute: &checksums {row_count: count(*), checksum: sum((key % 997 + 1) * value)}
  burst_checksums: {type: aggregate, input: burst_seconds, by: [second], compute: *checksums}
  card_hold_checksums: {type: aggregate, input: card_holds, by: [period], compute: *checksums}
  # Replacements change the constants of the next two components, and drop and add the third.
  large_totals:
    type: aggregate
    input: events
    by: [key, second]
    compute: {total: sum(amount)}
    having: total >= 20000
  sampled_holds:
    type: threshold
    input: sampled
    by: [key, second]
    order_by: [id]
    when: sum(amount) >= 500
    select: {crossing_id: id, total: sum(amount)}
  optional_totals: {type: aggregate, input: events, by: [key, second], compute: {total: sum(amount)}}
sinks: [optional_totals, totals, holds, numbered_seconds, sampled, sliding_totals, sliding_extremes, sliding_distinct,
  pairs, left_pairs, unmatched, hops, balance_checksums, burst_checksums, card_hold_checksums, large_totals, sampled_holds]
