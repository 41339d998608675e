# The least and greatest keys and times, a floating-point seal key, and a seal on a derived key.
pipeline: limits
sources:
  events:
    fields: {id: int64, key: int64, time: {type: timestamp, precision: ms}}
    seal: [key, time]
  readings:
    fields: {id: int64, level: float64}
    seal: [level]
  words:
    fields: {text: string, weight: {type: int64, min: 0}}
    derived: {initial: "lower(substring(text, 1, 1))"}
    seal: [initial]
components:
  instants: {type: aggregate, input: events, by: [key, time], compute: {rows: count(*)}}
  instant_numbers: {type: map, input: instants, add: {number: CAST(time AS int64)}}
  instant_counts: {type: map, input: instant_numbers, select: {key: key, number: number, rows: rows}}
  numbered: {type: sequence, input: events, order_by: [time, key desc]}
  positions: {type: map, input: numbered, select: {id: id, position: sequence_number}}
  with_hour: {type: map, input: events, add: {hour: "window(time, '1h')"}}
  hours: {type: aggregate, input: with_hour, by: [hour], compute: {rows: count(*)}}
  hour_counts: {type: map, input: hours, select: {hour: CAST(hour AS int64), rows: rows}}
  levels: {type: aggregate, input: readings, by: [level], compute: {rows: count(*)}}
  initials: {type: aggregate, input: words, by: [initial], compute: {last: max(text), texts: count(distinct text)}}
  heavy: {type: threshold, input: words, by: [text], when: sum(weight) > 9223372036854775807}
  constant: {type: map, input: words, select: {one: 1}}
  single: {type: distinct, input: constant, by: [one]}
sinks: [instant_counts, positions, hour_counts, levels, initials, heavy, constant, single]
