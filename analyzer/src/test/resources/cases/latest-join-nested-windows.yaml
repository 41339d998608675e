# `minute` determines `hour`, although neither is sealed, so `totals` has one record for each value of `on`.
pipeline: excessive_latest_join_nested_windows
sources:
  clicks:
    fields: {campaign_id: int64, event_time: timestamp}
    derived:
      minute: window(event_time, '1m')
      hour: window(event_time, '1h')
    seal: [campaign_id]
components:
  totals: {type: aggregate, input: clicks, by: [campaign_id, minute, hour], compute: {click_count: count(*)}}
  matched: {type: join, kind: latest, inputs: {left: clicks, right: totals}, on: [campaign_id, minute]}
sinks: [matched]
