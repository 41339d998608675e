from cluster import ClusterTestCase


class AssignedTimeTest(ClusterTestCase):
    PIPELINE = """
pipeline: python
sources:
  changes: {fields: {change_time: {type: timestamp, assigned: ingest}, value: int64}}
components:
  pairs:
    type: aggregate
    input: changes
    by: []
    rolling: {time: change_time, size: 1h}
    compute: {value: value, previous: lag(value)}
sinks: [pairs]
"""

    def test_events_are_released_in_the_order_of_sending_without_a_seal(self):
        client = self.connect()
        client.open_producer("changes", "0").send([{"value": 3}, {"value": 1}, {"value": 2}])

        records = self.read_records(client.open_consumer("pairs"), 3)

        self.assertEqual(
            [(record["previous"], record["value"]) for record in records], [(None, 3), (3, 1), (1, 2)]
        )
