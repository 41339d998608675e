from decimal import Decimal

from cluster import ClusterTestCase


class DecimalsTest(ClusterTestCase):
    PIPELINE = """
pipeline: python
sources:
  payments: {fields: {amount: {type: decimal, scale: 2}}}
components:
  amounts: {type: map, input: payments, select: {old_name: amount}}
sinks: [amounts]
"""

    def test_records_of_an_earlier_version_keep_every_digit(self):
        client, amount = self.connect(), Decimal("1234567890123456.78")
        producer = client.open_producer("payments", "0")
        producer.send([{"amount": amount}])
        (self.directory / "renamed.yaml").write_text(self.PIPELINE.replace("old_name", "new_name"))
        self.run_command("deploy", self.directory / "renamed.yaml", "--replace")
        producer.send([{"amount": amount}])

        records = self.read_records(client.open_consumer("amounts"), 2)

        self.assertEqual(records, [{"old_name": amount}, {"new_name": amount}])
