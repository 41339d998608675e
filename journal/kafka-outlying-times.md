# One outlying event time in a Kafka import

A backlog of 90,000 ordered payments had one time that was 5 minutes ahead, but before the clock. The import sealed behind the
highest time, so about 22,000 valid payments became dead letters.

| Option | Result |
|---|---|
| Seal behind the second highest time | Rejected untried: two outliers confirm each other, however far apart they are |
| Bound the time by Kafka's record timestamp | Rejected untried: producers often set that to the event time |
| A jump above the lateness counts only with a successor near it | Chosen; the reproduction holds |

Alone, that rule delays a sparse feed by one record, and never closes the windows of a feed that ends with a jump, as the audit's
does. So two consecutive records that were current on arrival need no confirmation, and a jump counts after 30 s at the end of the
partition. An outlier before such a pause, or two adjacent outliers, are indistinguishable from real progress.

The import seals after each slice instead of using `AutoSeal.EVENT_TIME`, because only it knows whether a partition is at its end.

## Bursts, pauses and the other senders

That rule still let two adjacent outliers confirm each other, and `produce` and `AutoSeal.EVENT_TIME` had none. All three now use `OutlierFilter`.
The options were compared by counterexamples, not measured.

| Option | Result |
|---|---|
| Require k successors instead of one | k + 1 outliers defeat it, and a sparse feed lags by k events |
| Drop a jump at the first event behind it | One device with a stuck clock then holds the seal for ever |
| Wait until the clock has advanced as far as the jump | Safe for every paced feed, but a last record a day ahead would close its windows after a day |
| A majority vote of up to 4,096 events, which ends after 30 s divided by its size | Chosen. 2,047 outliers do nothing, and real progress in a backlog costs 4,096 events of delay |
| Bound every time by the Kafka timestamp | A topic with arbitrary timestamps would never seal |
| Bound only jumps by it, and only if the last event respected it | Chosen. It settles the backlog of a live feed for any burst and any pause |

Two outliers that were both current on arrival confirmed each other by the clock rule. The feed now counts as current only once such a time has been confirmed.

`produce` recomputes the outcomes of a repeated file, so it ends votes only by count, and each stored attempt records which rule it used.

**What is undecidable.** Take a feed whose last record jumps to a time that precedes both its Kafka timestamp and the clock. In run A the feed has ended, and the windows before the
jump must close at some time T. Run B is identical up to T, and then continues at the old time. The import has seen the same in both, and a seal is final. The same holds with any
finite burst in place of one record. A limit on bursts and on pauses must therefore exist; only its size is a choice.

## Compaction that was switched off again

The policy says nothing about the past. `describeProducers` could show that a partition never had transactions, but it forgets producers. The broker still stores
markers and aborted records, so the import fetches the raw batches at each gap and requires that they cover it completely. That needs Kafka's internal network client, and no `DescribeConfigs`.

## Other losses of the connectors

- Compaction left 21 of 200 records, without a message. Its gaps look like transaction markers, so the import reads the topic's policy at the start and at each gap, and checks the gap as above.
- Created topics had the brokers' default of one replica, and a power loss dropped 10 of 20 dead letters. They now copy the user's topic.
- Any offset metadata was parsed as a label, so another tool's text could look like a recreated topic. A label must now match its format.
- `max.poll.records=100000` let a compressed backlog exhaust a heap of 256 MiB. A round now joins small polls up to 16 MiB. The effect on throughput was not measured.

An independent, model-run test found that a restart forgot an unconfirmed jump, so the windows before a partition's last record stayed open. The
committed offset's label now holds it, and [the rest of the rule's state](bug-kafka-restart-forgets-event-time.md). Committing the offset before that record instead was rejected: dead letters after it would be written twice.
