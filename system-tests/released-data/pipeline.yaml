# Uses every stage mode and every kind of stored state.
pipeline: released_data

sources:
  payments:
    fields:
      event_id: int64
      event_time: timestamp
      merchant_id: int64
      card: string
      amount_cents: int64
      currency: string
      terminal: {type: string, optional: true}
    derived:
      second: window(event_time, '1s')
      minute: window(event_time, '1m')
      hour: window(event_time, '1h')
    seal: [merchant_id, second]
    producers: [first, second]
    session_timeout: never
  limits:
    fields: {merchant_id: int64, event_time: timestamp, limit_cents: int64}
    seal: [event_time]
    producers: [only]
    session_timeout: never
  captures:
    fields: {event_id: int64, authorization_time: timestamp, merchant_id: int64}
    derived:
      hour: window(authorization_time, '1h')
    seal: [authorization_time]
    producers: [only]
    session_timeout: never
  commands:
    fields: {merchant_id: int64, command_id: int64, hour: timestamp}
    producers: [only]
    session_timeout: never
  order_lines:
    fields: {order_id: int64, quantity: int64}
    seal: [order_id]
    producers: [only]
    session_timeout: never
  readings:
    fields: {reading_id: int64, event_time: timestamp, sensor_id: int64}
    derived:
      day: window(event_time, '1d')
    seal: [event_time]
    producers: [only]
    session_timeout: never

components:
  with_rate:
    type: lookup
    input: payments
    table: rates.csv
    fields: {currency: string, usd_rate: float64}
    on: [currency]
  large_payments: {type: filter, input: with_rate, where: amount_cents > 9000}
  ratios: {type: map, input: large_payments, select: {event_id: event_id, ratio: 1000 / (event_id % 16)}}

  # These two share a state table.
  hourly_totals:
    type: aggregate
    input: payments
    by: [merchant_id, hour]
    compute: {total_cents: sum(amount_cents), event_count: count(*)}
  holds:
    type: threshold
    input: payments
    by: [merchant_id, hour]
    order_by: [event_time, event_id]
    when: sum(amount_cents) >= 150000
    select: {crossing_event_id: event_id, total_cents: sum(amount_cents)}

  # These two share a sort.
  burst_holds:
    type: threshold
    input: with_rate
    by: [merchant_id, minute]
    order_by: [event_time, event_id]
    release: prefix
    when: sum(amount_cents) >= 12000
    select: {crossing_event_id: event_id}
  running_totals:
    type: aggregate
    input: with_rate
    by: [merchant_id, hour]
    order_by: [event_time, event_id]
    release: prefix
    emit: running
    compute: {event_id: max(event_id), total_usd: sum(amount_cents * usd_rate)}

  currency_totals:
    type: aggregate
    input: with_rate
    by: [currency, hour]
    compute:
      mean_cents: avg(amount_cents)
      first_card: min(card)
      terminal_count: count(terminal)
  terminal_totals:
    type: aggregate
    input: payments
    by: [terminal, hour]
    compute: {card_count: count(distinct card), max_cents: max(amount_cents)}
  top_payments:
    {type: top, input: payments, by: [hour], order_by: [amount_cents desc, event_id], limit: 5}
  top_merchants:
    {type: top, input: hourly_totals, by: [hour], order_by: [total_cents desc, merchant_id], limit: 3}
  first_card_payments:
    {type: deduplicate, input: payments, by: [card, hour], order_by: [event_time, event_id]}
  captured:
    {type: join, inputs: {left: large_payments, right: captures}, on: [merchant_id, event_id, hour]}
  uncaptured:
    {type: join, kind: anti, inputs: {left: large_payments, right: captures}, on: [merchant_id, event_id, hour]}
  card_alerts:
    {type: threshold, input: payments, by: [merchant_id, hour], when: count(distinct card) >= 25}
  merchant_currencies: {type: distinct, input: payments, by: [merchant_id, currency, hour]}
  order_totals: {type: aggregate, input: order_lines, by: [order_id], compute: {quantity: sum(quantity)}}

  # Release c5113af joins in arrival order here, although both inputs are sealed on time.
  limited_payments:
    {type: join, kind: latest, inputs: {left: large_payments, right: limits}, on: [merchant_id]}

  first_commands: {type: deduplicate, input: commands, by: [merchant_id, command_id]}
  numbered_commands: {type: sequence, input: commands, by: [merchant_id]}
  renumbered_commands: {type: sequence, input: numbered_commands, by: [merchant_id], as: version}

  sessions:
    type: custom
    class: fixture.Sessions
    inputs: {events: payments}
    outputs:
      ended: {card: string, event_time: timestamp, event_count: int64, mean_cents: float64, summary: string}
    order_by: [event_time, event_id]
    release: prefix
    paths:
      - {from: events, to: ended, label: OW, gate: [card], preserves: [card, event_time]}
  report:
    type: custom
    class: fixture.Report
    inputs: {events: payments, queries: commands}
    outputs:
      answers: {merchant_id: int64, hour: timestamp, command_id: int64, event_count: int64}
    paths:
      - {from: events, to: answers, label: CW, emits: false}
      - {from: queries, to: answers, label: OR, gate: [merchant_id, hour], preserves: [merchant_id, hour, command_id]}

  # Wide rows that wait for the end of the day exceed the memory budget, and spill.
  wide_readings:
    type: map
    input: readings
    add:
      {c0: 0, c1: 1, c2: 2, c3: 3, c4: 4, c5: 5, c6: 6, c7: 7, c8: 8, c9: 9,
       c10: 10, c11: 11, c12: 12, c13: 13, c14: 14, c15: 15, c16: 16, c17: 17, c18: 18, c19: 19,
       c20: 20, c21: 21, c22: 22, c23: 23, c24: 24, c25: 25, c26: 26, c27: 27, c28: 28, c29: 29,
       c30: 30, c31: 31, c32: 32, c33: 33, c34: 34, c35: 35, c36: 36, c37: 37, c38: 38, c39: 39,
       c40: 40, c41: 41, c42: 42, c43: 43, c44: 44, c45: 45, c46: 46, c47: 47, c48: 48, c49: 49,
       c50: 50, c51: 51, c52: 52, c53: 53, c54: 54, c55: 55, c56: 56, c57: 57, c58: 58, c59: 59,
       c60: 60, c61: 61, c62: 62, c63: 63, c64: 64, c65: 65, c66: 66, c67: 67, c68: 68, c69: 69,
       c70: 70, c71: 71, c72: 72, c73: 73, c74: 74, c75: 75, c76: 76, c77: 77, c78: 78, c79: 79,
       c80: 80, c81: 81, c82: 82, c83: 83, c84: 84, c85: 85, c86: 86, c87: 87, c88: 88, c89: 89,
       c90: 90, c91: 91, c92: 92, c93: 93, c94: 94, c95: 95, c96: 96, c97: 97, c98: 98, c99: 99,
       c100: 100, c101: 101, c102: 102, c103: 103, c104: 104, c105: 105, c106: 106, c107: 107, c108: 108, c109: 109,
       c110: 110, c111: 111, c112: 112, c113: 113, c114: 114, c115: 115, c116: 116, c117: 117, c118: 118, c119: 119}
  last_readings:
    {type: deduplicate, input: wide_readings, by: [sensor_id, day], order_by: [reading_id desc]}

sinks:
  [large_payments, ratios, hourly_totals, holds, burst_holds, running_totals, currency_totals, terminal_totals,
   top_payments, top_merchants, first_card_payments, captured, uncaptured, card_alerts, merchant_currencies,
   order_totals, limited_payments, first_commands, renumbered_commands, sessions.ended, report.answers, last_readings]
