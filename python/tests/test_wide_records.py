import json

from cluster import TIMEOUT_SECONDS, ClusterTestCase

FIELDS = {f"feature_{index}_".ljust(100, "x"): {"type": "int64", "optional": True} for index in range(900)}


class WideRecordsTest(ClusterTestCase):
    """The field names make each record's text 12 times its stored size."""

    PIPELINE = json.dumps({"pipeline": "wide", "sources": {"events": {"fields": {"id": "int64"} | FIELDS}}, "sinks": ["events"]})

    def test_answers_are_limited_by_their_text(self):
        client = self.connect(self.urls[0], attempt_timeout_seconds=TIMEOUT_SECONDS)
        client.open_producer("events", "0").send([{"id": index} for index in range(1500)])
        consumer = client.open_consumer("events")

        ids = []
        while len(ids) < 1500:
            records = consumer.poll(30)
            self.assertIn(len(records), range(1, 200))
            ids += [record["id"] for record in records]

        self.assertEqual(sorted(ids), list(range(1500)))
