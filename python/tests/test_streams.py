import time
from datetime import UTC, datetime, timedelta

from cluster import TIMEOUT_SECONDS, ClusterTestCase

import sealflow

START = datetime(2026, 1, 1, 10, tzinfo=UTC)
PLAIN_SOURCES = ["lost_answer", "unfinished", "restarted", "large", "subscribed", "replayed", "truncated", "long"]


def create_records(ids):
    return [{"id": record_id} for record_id in ids]


class StreamsTest(ClusterTestCase):
    PIPELINE = f"""
pipeline: python
sources:
  payments:
    fields: {{merchant: string, time: timestamp, amount: int64}}
    derived: {{hour: "window(time, '1h')"}}
    seal: [merchant, hour]
    producers: 1
    session_timeout: never
{"".join(f"  {name}: {{fields: {{id: int64}}}}{chr(10)}" for name in PLAIN_SOURCES)}
components:
  totals: {{type: aggregate, input: payments, by: [merchant, hour], compute: {{total: sum(amount)}}}}
sinks: [totals, {", ".join(PLAIN_SOURCES)}]
"""

    def test_seals_release_windows_and_rejections_name_their_records(self):
        client = self.connect()
        producer, consumer = client.open_producer("payments", "0"), client.open_consumer("totals")
        merchant = 'Müller\u2028& "Söhne"\n'
        producer.send({"merchant": name, "time": START, "amount": 5} for name in (merchant, merchant, "other"))
        producer.seal(START + timedelta(hours=1), keys=[merchant])
        self.assertEqual(self.read_records(consumer, 1), [{"merchant": merchant, "hour": "2026-01-01T10:00:00Z", "total": 10}])

        records = [{"merchant": name, "time": START, "amount": amount} for name, amount in ((merchant, 1), ("other", 2), ("other", "x"))]
        with self.assert_error_code("WINDOW_SEALED") as context:
            producer.send(records)
        self.assertEqual([(each.index, each.code) for each in context.exception.rejections], [(0, "WINDOW_SEALED"), (2, "INVALID_EVENT")])

        producer.send([{"merchant": "other", "time": START, "amount": 100}])
        producer.seal_all()
        self.assertEqual([record["total"] for record in self.read_records(consumer, 1)], [107])

    def test_long_record_is_saved_or_rejected_alone(self):
        client = self.connect()
        producer = client.open_producer("long", "0")
        notes = ["\u0436" * 1_000_000, "x" * 1_200_000, "", "\U0001f600" * 500_000, "\U0001f600" * 600_000, "\ud800", "x" * (17 << 20)]
        records = [{"id": index, "note": note} for index, note in enumerate(notes)]

        for expected_result in (sealflow.SendResult(4, 0), sealflow.SendResult(0, 4)):
            with self.assert_error_code("INVALID_EVENT") as context:
                producer.send(records, first_sequence=0)
            self.assertEqual([each.index for each in context.exception.rejections], [1, 4, 6])
            self.assertEqual(context.exception.result, expected_result)

        producer.send(create_records([7]))
        self.assertEqual(self.read_records(client.open_consumer("long"), 5), create_records([0, 2, 3, 5, 7]))

    def test_lost_answer_is_repeated_at_the_next_gateway(self):
        proxy = self.start_proxy(self.urls[0])
        client = self.connect([proxy.url, self.urls[1]], attempt_timeout_seconds=60)
        producer = client.open_producer("lost_answer", "0")
        producer.send(create_records([0]))
        proxy.is_failing = True

        self.assertEqual(producer.send(create_records([1, 2])), sealflow.SendResult(saved_count=0, duplicate_count=2))

        self.assertEqual(self.read_records(client.open_consumer("lost_answer"), 3), create_records(range(3)))

    def test_call_without_an_outcome_must_be_repeated_first(self):
        proxy = self.start_proxy(self.urls[0])
        self.connect().open_producer("unfinished", "0")
        producer = self.connect(proxy.url, timeout_seconds=10).open_producer("unfinished", "0")
        proxy.is_failing = True
        with self.assertRaises(sealflow.UnavailableError):
            producer.send(create_records([0]))
        proxy.is_failing = False

        with self.assert_error_code("OUTCOME_UNKNOWN"):
            producer.send(create_records([1]))
        producer.send(create_records([0]))
        producer.send(create_records([1]))

        self.assertEqual(self.read_records(self.connect().open_consumer("unfinished"), 2), create_records([0, 1]))

    def test_successor_fences_its_predecessor_and_continues_its_numbers(self):
        first = self.connect(self.urls[0]).open_producer("restarted", "a-b")
        first.send(create_records([0, 1]))

        second = self.connect(self.urls[1]).open_producer("restarted", "a-b")

        self.assertEqual(second.next_sequence, 2)
        for record_id in (2, 3):
            with self.assert_error_code("PRODUCER_FENCED"):
                first.send(create_records([record_id]))
        self.assertEqual(second.send(create_records(range(3)), first_sequence=0), sealflow.SendResult(saved_count=1, duplicate_count=2))

    def test_large_call_is_split_and_keeps_its_indexes(self):
        client = self.connect()
        ids = list(range(120_000))
        with self.assert_error_code("INVALID_EVENT") as context:
            client.open_producer("large", "0").send(create_records([*ids[:110_000], "text", *ids[110_000:]]))

        self.assertEqual([each.index for each in context.exception.rejections], [110_000])
        self.assertEqual(self.read_records(client.open_consumer("large"), len(ids)), create_records(ids))

    def test_shifted_replay_saves_nothing(self):
        producer = self.connect().open_producer("replayed", "0")
        producer.send(create_records(range(10_000)))

        with self.assertRaises(sealflow.RejectedRecordsError) as context:
            producer.send(create_records(range(-1, 10_000)), first_sequence=0)

        self.assertEqual((context.exception.result.saved_count, context.exception.rejections[-1].index), (0, 10_000))
        self.assertEqual(self.connect().open_producer("replayed", "0").next_sequence, 10_000)

    def test_consumer_continues_after_its_cursor_or_its_commit(self):
        client = self.connect()
        client.open_producer("subscribed", "0").send(create_records(range(5)))
        consumer = client.open_consumer("subscribed", subscription="billing")
        self.assertEqual(consumer.poll(120, limit=2), create_records([0, 1]))
        consumer.commit()
        self.assertEqual(consumer.poll(120, limit=1), create_records([2]))

        self.assertEqual(self.read_records(client.open_consumer("subscribed", subscription="billing"), 3), create_records([2, 3, 4]))
        self.assertEqual(self.read_records(client.open_consumer("subscribed", cursor=consumer.cursor), 2), create_records([3, 4]))
        client.delete_subscription("subscribed", "billing")

    def test_late_reader_learns_what_it_has_missed(self):
        client = self.connect()
        client.open_producer("truncated", "0").send(create_records([0]))
        first = client.open_consumer("truncated", subscription="first")
        self.read_records(first, 1)
        self.assertIsNone(first.missed_before)
        first.commit()

        deadline = time.monotonic() + TIMEOUT_SECONDS
        while (late := client.open_consumer("truncated")).missed_before is None:
            self.assertLess(time.monotonic(), deadline, "the sink has deleted no record")
            time.sleep(0.2)
        self.assertEqual(late.poll(), [])

    def test_refusals_are_not_repeated(self):
        with self.assert_error_code("UNKNOWN_SINK"):
            self.connect().open_consumer("absent")
        with self.assert_error_code("INVALID_CURSOR"):
            self.connect().open_consumer("totals", cursor="damaged")
        other_certificate = self.directory / "other.pem"
        end = "-----END CERTIFICATE-----\n"
        other_certificate.write_text((self.directory / "credentials/admin.pem").read_text().partition(end)[0] + end)
        with self.assert_error_code("TLS_FAILED"):
            self.connect(ca_file=other_certificate).open_consumer("totals")
