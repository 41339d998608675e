# A `seal: []` source may send null in the time, or different values in two copies of it.
pipeline: latest_join_with_unclear_reference_time
sources:
  payments: {fields: {currency: string, day: timestamp}, derived: {time: day}, seal: [day]}
  undated: {fields: {currency: string, day: {type: timestamp, optional: true}}, derived: {time: day}, seal: []}
  unrelated: {fields: {currency: string, day: timestamp, time: timestamp}, seal: []}
  copied: {fields: {currency: string, day: timestamp}, derived: {time: day}, seal: []}
components:
  with_undated: {type: union, inputs: [payments, undated]}
  with_unrelated: {type: union, inputs: [payments, unrelated]}
  with_copied: {type: union, inputs: [payments, copied]}
  null_time: {type: join, kind: latest, inputs: {left: payments, right: with_undated}, on: [currency]}
  two_times: {type: join, kind: latest, inputs: {left: payments, right: with_unrelated}, on: [currency]}
  one_time: {type: join, kind: latest, inputs: {left: with_copied, right: with_copied}, on: [currency]}
sinks: [null_time, two_times, one_time]
