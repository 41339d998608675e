# The audit's pipeline: every placement, release and kind of seal. expected.py recomputes its sinks.
pipeline: audit
sources:
  payments:
    fields: &fields
      id: int64
      time: timestamp
      key: int64
      amount: {type: int64, max: 100000}
      label: {type: string, optional: true}
    derived: &derived
      second: window(time, '1s')
      slot: window(time, '2s')
    seal: [key, second]
    producers: [a, b, c, absent]
    session_timeout: 5s
  refunds: {fields: *fields, derived: *derived, seal: [second], producers: [a, b], session_timeout: never}
  votes: {fields: *fields, derived: *derived, seal: [key], producers: [a, b]}
  queries: {fields: *fields, derived: *derived, producers: [a]}
components:
  # Placement none
  labels: {type: distinct, input: payments, by: [key, slot, label]}
  busy: {type: threshold, input: payments, by: [key, slot], when: count(*) >= 20}
  matches: {type: join, inputs: {left: queries, right: refunds}, on: [key, slot]}
  quotients: {type: map, input: refunds, select: {id: id, quotient: 1000 / (amount % 7)}}
  keys: {type: map, input: refunds, select: {key: key}}
  # Placement seal, release partition
  totals:
    type: aggregate
    input: payments
    by: [key, slot]
    compute: {total: sum(amount), event_count: count(*), id_sum: sum(id)}
  holds:
    type: threshold
    input: payments
    by: [key, slot]
    order_by: [time, id]
    when: sum(amount) >= 3000
    select: {crossing_id: id, total: sum(amount)}
  # All events of one second tie, and the unread `id` orders them.
  overdrafts: {type: threshold, input: payments, by: [key, slot], order_by: [second], when: sum(amount) < -300}
  largest: {type: top, input: payments, by: [key, slot], order_by: [amount desc, id], limit: 2}
  slot_totals: {type: aggregate, input: totals, by: [slot], compute: {total: sum(total), key_count: count(*)}}
  refund_totals: {type: aggregate, input: refunds, by: [key, slot], compute: {refunded: sum(amount)}}
  net: {type: join, kind: left, inputs: {left: totals, right: refund_totals}, on: [key, slot]}
  answers: {type: join, kind: left, inputs: {left: queries, right: totals}, on: [key, slot]}
  tallies: {type: aggregate, input: votes, by: [key], compute: {event_count: count(*), id_sum: sum(id)}}
  # Placement seal, release prefix
  transfers: {type: union, inputs: [payments, refunds]}
  sampled: {type: filter, input: transfers, where: id % 5 = 0}
  balances:
    type: aggregate
    input: sampled
    by: [key]
    order_by: [time, id]
    emit: running
    compute: {id: id, time: time, balance: sum(amount)}
  # Placement order
  numbered: {type: sequence, input: transfers}
  numbered_sample: {type: filter, input: numbered, where: id % 5 = 0}
  ordered_balances:
    type: aggregate
    input: numbered_sample
    by: []
    emit: running
    compute: {sequence_number: sequence_number, balance: sum(amount)}
  numbered_slots: {type: aggregate, input: numbered, by: [slot], compute: {number_sum: sum(sequence_number)}}
  key_numbered: {type: sequence, input: refunds, by: [key]}
  # Custom components of each placement; components/ holds their classes.
  counters:
    type: custom
    class: audit.RecordCounter
    inputs: {events: refunds}
    outputs: {rows: {key: int64, slot: timestamp, event_count: int64}}
    paths: [{from: events, to: rows, label: CW, gate: [key, slot], preserves: [key, slot]}]
  summaries:
    type: custom
    class: audit.PartitionSummary
    order_by: [time, id]
    inputs: {events: payments}
    outputs: {rows: {key: int64, slot: timestamp, digest: int64, average: float64, last_label: string}}
    paths: [{from: events, to: rows, label: OW, gate: [key, slot], preserves: [key, slot], final: true}]
  bursts:
    type: custom
    class: audit.RunningDigest
    parameters: {gap_ms: 300}
    order_by: [time, id]
    release: prefix
    inputs: {events: sampled}
    outputs: &digest_outputs {rows: {key: int64, time: timestamp, digest: int64}}
    paths: &digest_paths [{from: events, to: rows, label: OW, gate: [key], preserves: [key, time]}]
  expiring_digests:
    type: custom
    class: audit.RunningDigest
    parameters: {expiry_ms: 500}
    order_by: [time, id]
    release: prefix
    inputs: {events: sampled}
    outputs: *digest_outputs
    paths: *digest_paths
  ordered_digests:
    type: custom
    class: audit.RunningDigest
    inputs: {events: numbered_sample}
    outputs: {rows: {sequence_number: int64, digest: int64}}
    paths: [{from: events, to: rows, label: OW, preserves: [sequence_number]}]
sinks: [payments, refunds, votes, queries, labels, busy, matches, quotients, keys, totals, holds, overdrafts, largest,
  slot_totals, net, answers, tallies, balances, numbered, ordered_balances, numbered_slots, key_numbered,
  counters.rows, summaries.rows, bursts.rows, expiring_digests.rows, ordered_digests.rows]
