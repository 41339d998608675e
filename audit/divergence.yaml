# The pipeline of check_divergence.py: a nondeterministic component under each placement.
pipeline: divergence
sources:
  events:
    fields: {id: int64, time: timestamp}
    derived:
      hour: window(time, '1h')
    seal: [hour]
    producers: [a]
components:
  unordered:
    type: custom
    class: audit.ProcessIdReader
    inputs: &inputs {events: events}
    outputs: &outputs {rows: {process_id: int64}}
    paths: [{from: events, to: rows, label: CR}]
  sealed:
    type: custom
    class: audit.ProcessIdReader
    inputs: *inputs
    outputs: *outputs
    paths: [{from: events, to: rows, label: OW, gate: [hour]}]
  ordered:
    type: custom
    class: audit.ProcessIdReader
    inputs: *inputs
    outputs: *outputs
    paths: [{from: events, to: rows, label: OW}]
sinks: [unordered.rows, sealed.rows, ordered.rows]
