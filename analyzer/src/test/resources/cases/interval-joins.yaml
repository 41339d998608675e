# An inner join never waits, and seals only free its state. The absence of a match needs the right side's seal.
pipeline: interval_joins
sources:
  declines:
    fields: {card_id: int64, event_time: timestamp}
    derived: {hour: "window(event_time, '1h')"}
    seal: [event_time]
  approvals:
    fields: {card_id: int64, event_time: timestamp}
    derived: {second: "window(event_time, '1s')"}
    seal: [second]
  unsealed: {fields: {card_id: int64, event_time: timestamp}}
components:
  retries: {type: join, inputs: {left: declines, right: approvals}, on: [card_id], interval: &next {time: event_time, from: 0s, to: 10m}}
  abandoned: {type: join, kind: anti, inputs: {left: declines, right: approvals}, on: [card_id], interval: *next}
  outcomes: {type: join, kind: left, inputs: {left: unsealed, right: approvals}, on: [card_id], interval: *next}
  unsealed_pairs: {type: join, inputs: {left: declines, right: unsealed}, on: [card_id], interval: *next}
  unknown: {type: join, kind: anti, inputs: {left: declines, right: unsealed}, on: [card_id], interval: *next}
  hourly_retries: {type: aggregate, input: retries, by: [hour], compute: {retry_count: count(*)}}
sinks: [retries, abandoned, hourly_retries]
