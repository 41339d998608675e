# The join's wide rows make the open windows of all components exceed the memory budget.
pipeline: spilled

sources:
  events:
    fields: {event_id: int64, event_time: timestamp, account_id: int64, amount: int64}
    derived:
      minute: window(event_time, '1m')
    seal: [event_time]
    producers: [only]
    session_timeout: never
  refunds:
    fields: {event_id: int64, refund_time: timestamp}
    derived:
      minute: window(refund_time, '1m')
    seal: [refund_time]
    producers: [only]
    session_timeout: never

components:
  wide_events:
    type: map
    input: events
    add:
      {c0: 0, c1: 1, c2: 2, c3: 3, c4: 4, c5: 5, c6: 6, c7: 7, c8: 8, c9: 9,
       c10: 10, c11: 11, c12: 12, c13: 13, c14: 14, c15: 15, c16: 16, c17: 17, c18: 18, c19: 19,
       c20: 20, c21: 21, c22: 22, c23: 23, c24: 24, c25: 25, c26: 26, c27: 27, c28: 28, c29: 29,
       c30: 30, c31: 31, c32: 32, c33: 33, c34: 34, c35: 35, c36: 36, c37: 37, c38: 38, c39: 39,
       c40: 40, c41: 41, c42: 42, c43: 43, c44: 44, c45: 45, c46: 46, c47: 47, c48: 48, c49: 49,
       c50: 50, c51: 51, c52: 52, c53: 53, c54: 54, c55: 55, c56: 56, c57: 57, c58: 58, c59: 59}
  refunded: {type: join, inputs: {left: wide_events, right: refunds}, on: [event_id, minute]}
  varied_accounts:
    {type: threshold, input: events, by: [account_id, minute], when: count(distinct amount) >= 7}
  large_totals:
    {type: aggregate, input: events, by: [account_id, minute], compute: {total: sum(amount)}, having: total >= 100}

sinks: [refunded, varied_accounts, large_totals]
