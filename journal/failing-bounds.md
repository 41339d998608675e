# A monotone threshold whose bound fails

**Problem.** The rule for monotone thresholds considers the alerts, and not `errors`. With `limit = 0`,
`count(*) >= 3 OR sum(x) > 100 / limit` fails for the first two records of a group and is true at the third. `sealflow run`
on one file and on its reverse gave equal alerts and different `errors`. The component is placed `none`, so replicas
that read in different orders would produce different rows, and could not confirm them. The random pipelines never
had a bound that reads a key field.

| Option | Result |
|---|---|
| Call such a threshold order-sensitive | Safe, but every bound with arithmetic can overflow, so `count(*) > 3 AND sum(x) > 2 * limit` would need a sequencer |
| Report the group instead of the record, as a failing `select` does | The number of failures still varies: `max(x) >= 4 OR ...` stops failing at whichever record has the 4 |
| Evaluate every bound for every record (chosen) | A bound is constant in its group, so all of the group's records fail or none does. No placement changes |

The cost is that an aggregate cannot guard a bound. A condition on the key field, `CASE` and `NULLIF` still can.
