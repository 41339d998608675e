# API requests, keyed by token and path. Written after the tuning, which it did not guide.
pipeline: requests
sources:
  requests:
    fields: {time: timestamp, request_id: int64, token: string, path: string, status: string, latency: int64}
    derived: {second: "window(time, '1s')", half_minute: "window(time, '30s')", hour: "window(time, '1h')"}
    seal: [second]
components:
  usage: {type: aggregate, input: requests, by: [token, hour], compute: {requests: count(*), latency: sum(latency)}}
  path_health:
    type: aggregate
    input: requests
    by: [path, status, half_minute]
    compute: {requests: count(*), worst: max(latency)}
    having: requests >= 20
  new_tokens: {type: distinct, input: requests, by: [token, hour]}
  throttled:
    type: threshold
    input: requests
    by: [token, half_minute]
    order_by: [time, request_id]
    release: prefix
    when: count(*) >= 500
    select: {path: path}
sinks: [usage, path_health, new_tokens, throttled]
