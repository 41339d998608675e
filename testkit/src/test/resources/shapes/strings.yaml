# Page views, keyed by user, page and session names.
pipeline: strings
sources:
  views:
    fields: {time: timestamp, view_id: int64, user_name: string, page_name: string, region: string, amount: int64}
    derived: {second: "window(time, '1s')", minute: "window(time, '1m')"}
    seal: [second]
components:
  page_views: {type: aggregate, input: views, by: [page_name, minute], compute: {views: count(*), amount: sum(amount)}}
  top_pages: {type: top, input: page_views, by: [minute], order_by: [views desc, page_name], limit: 100}
  first_views: {type: deduplicate, input: views, by: [user_name, minute], order_by: [time, view_id]}
  visitors: {type: aggregate, input: first_views, by: [region, minute], compute: {visitors: count(*)}}
  crawlers: {type: threshold, input: views, by: [user_name, minute], when: count(distinct page_name) >= 50}
  big_spenders:
    type: threshold
    input: views
    by: [user_name, minute]
    order_by: [time, view_id]
    release: prefix
    when: sum(amount) >= 500000
    select: {page_name: page_name}
sinks: [top_pages, visitors, crawlers, big_spenders]
