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

## Other losses of the connectors

- Compaction left 21 of 200 records, without a message. Its gaps look like transaction markers, so the import reads the topic's policy at the start and at each gap.
- Created topics had the brokers' default of one replica, and a power loss dropped 10 of 20 dead letters. They now copy the user's topic.
- Any offset metadata was parsed as a label, so another tool's text could look like a recreated topic. A label must now match its format.
- `max.poll.records=100000` let a compressed backlog exhaust a heap of 256 MiB. A round now joins small polls up to 16 MiB. The effect on throughput was not measured.

An independent, model-run test found that a restart forgot an unconfirmed jump, so the windows before a partition's last record stayed open. The
committed offset's label now holds it. Committing the offset before that record instead was rejected: dead letters after it would be written twice.
