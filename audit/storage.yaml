# The pipeline of check_storage.py and check_formats.py. `balances` must store an hour of rows before it can sort them.
pipeline: storage
sources:
  copies:
    fields: &fields {id: int64, time: timestamp, key: int64, payload: string}
    producers: [a]
  sorted:
    fields: *fields
    derived:
      hour: window(time, '1h')
    seal: [hour]
    producers: [a]
    session_timeout: never
components:
  balances:
    type: aggregate
    input: sorted
    by: [key, hour]
    order_by: [payload]
    emit: running
    compute: {id: id, balance: sum(id), payload: payload}
sinks: [copies, balances]
