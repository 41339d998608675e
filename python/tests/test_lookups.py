import json
import resource
import ssl
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta
from decimal import Decimal
from http.client import HTTPSConnection
from urllib.parse import urlsplit

from cluster import TIMEOUT_SECONDS, ClusterTestCase

import sealflow

START = datetime(2026, 1, 1, 10, tzinfo=UTC)
HOUR = timedelta(hours=1)


class LookupsTest(ClusterTestCase):
    PIPELINE = """
pipeline: python
sources:
  payments:
    fields: {merchant: string, time: timestamp, amount: int64}
    derived: {hour: "window(time, '1h')"}
    seal: [hour]
    producers: 1
    session_timeout: never
  prices:
    fields: {price: {type: decimal, scale: 2}, units: {type: decimal, scale: 0}, time: timestamp, weight: float64}
    seal: [time]
  scores:
    fields: {score: float64, id: int64, time: timestamp}
    seal: [time]
  notes:
    fields: {id: int64, time: timestamp, text: string}
    seal: [time]
  versions:
    fields: {id: int64, time: timestamp}
    seal: [time]
components:
  totals: {type: aggregate, input: payments, by: [merchant, hour], compute: {total: sum(amount)}}
  hourly: {type: aggregate, input: payments, by: [merchant, hour], compute: {total: sum(amount)}}
sinks:
  - payments
  - {stream: scores, key: [score]}
  - {stream: notes, key: [id]}
  - {stream: versions, key: [id]}
  - {stream: prices, key: [price]}
  - {stream: totals, key: [merchant]}
  - {stream: hourly, key: [merchant, hour]}
"""

    def test_answers_follow_seals_and_never_go_back(self):
        proxy = self.start_proxy(self.urls[0])
        client = self.connect([proxy.url, self.urls[1]])
        producer, totals = client.open_producer("payments", "0"), client.open_table("totals")
        merchant = "Müller/Söhne?"
        for index in range(2):
            hour = START + index * HOUR
            producer.send([{"merchant": merchant, "time": hour, "amount": 5 + index}])
            producer.seal(hour + HOUR)
            answer = totals.get(merchant, complete_before=hour + HOUR)
            self.assertEqual(answer.record["total"], 5 + index)
            self.assertGreaterEqual(answer.complete_before, hour + HOUR)

        proxy.is_failing = True
        self.assertEqual(totals.get(merchant).record["total"], 6)
        answers = client.open_table("totals", cursor=totals.cursor).get_many([*map(str, range(10_000)), merchant])
        self.assertEqual([answer.record and answer.record["total"] for answer in answers], [None] * 10_000 + [6])
        self.assertEqual(client.open_table("hourly").get((merchant, START), complete_before=START + HOUR).record["total"], 5)
        with self.assertRaises(sealflow.UnavailableError):
            self.connect(timeout_seconds=1).open_table("totals").get(merchant, complete_before=START + 9 * HOUR)

    def test_consumer_continues_from_the_cursor_of_an_answer(self):
        client = self.connect()
        producer, table = client.open_producer("versions", "0"), client.open_table("versions")
        answers = []
        for hour in (START, START + HOUR):
            producer.send([{"id": 1, "time": hour}])
            producer.seal(hour + HOUR)
            answers.append(table.get(1, complete_before=hour + HOUR))
            self.assertEqual(table.cursor, answers[-1].cursor)

        self.assertEqual(self.read_records(client.open_consumer("versions", cursor=answers[0].cursor), 1), [answers[1].record])

    def test_long_keys_are_split_into_several_requests(self):
        answers = self.connect().open_table("totals").get_many(f"{index:0120}" for index in range(10_000))

        self.assertEqual([answer.record for answer in answers], [None] * 10_000)

    def test_concurrent_lookups_of_large_records_fit_the_gateway(self):
        client = self.connect(self.urls[0], attempt_timeout_seconds=TIMEOUT_SECONDS)
        producer = client.open_producer("notes", "0")
        producer.send([{"id": 1, "time": START, "text": "x" * 100_000}])
        producer.seal(START + HOUR)

        def count_characters(_):
            answers = client.open_table("notes").get_many([1] * 700, complete_before=START + HOUR)
            return sum(len(answer.record["text"]) for answer in answers)

        with ThreadPoolExecutor(8) as executor:
            self.assertEqual(list(executor.map(count_characters, range(8))), [70_000_000] * 8)

    def open_connections(self, connection_count):
        _, max_file_count = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (min(8192, max_file_count), max_file_count))
        credentials = self.directory / "credentials"
        context = ssl.create_default_context(cafile=credentials / "ca.pem")
        context.load_cert_chain(credentials / "admin.pem")

        def open_connection(_):
            connection = HTTPSConnection(urlsplit(self.urls[1]).netloc, context=context, timeout=TIMEOUT_SECONDS)
            self.addCleanup(connection.close)
            connection.connect()
            return connection

        with ThreadPoolExecutor(8) as executor:
            return list(executor.map(open_connection, range(connection_count)))

    def test_waiting_requests_of_many_connections_fit_the_gateway(self):
        keys = [str(index).ljust(250, "x") for index in range(240)]
        body = json.dumps({"keys": keys, "complete_before": "2100-01-01T00:00:00Z", "wait_ms": 30_000})
        connections = self.open_connections(2500)
        for connection in connections:
            connection.request("POST", "/v1/sinks/totals/keys", body)

        self.assertEqual({connection.getresponse().status for connection in connections}, {503})
        self.assertIsNone(self.connect(self.urls[1]).open_table("totals").get("absent").record)

    def test_long_waits_block_no_other_lookup(self):
        plain_connection, *connections = self.open_connections(1201)
        for connection in connections:
            connection.request("GET", "/v1/sinks/totals/keys/a?complete_before=2100-01-01T00:00:00Z&wait_ms=30000")

        with ThreadPoolExecutor(1) as executor:
            first_wait = executor.submit(connections[0].getresponse)
            plain_connection.request("GET", "/v1/sinks/totals/keys/absent")
            self.assertEqual(plain_connection.getresponse().status, 200)
            self.assertFalse(first_wait.done())
        self.assertEqual(first_wait.result().status, 503)
        self.assertEqual({connection.getresponse().status for connection in connections[1:]}, {503})

    def test_long_waits_of_batches_block_no_other_batch(self):
        keys = [str(index) for index in range(10_000)]
        body = json.dumps({"keys": keys, "complete_before": "2100-01-01T00:00:00Z", "wait_ms": 30_000})
        plain_connection, first_connection, *connections = self.open_connections(42)
        first_connection.request("GET", "/v1/sinks/totals/keys/a?complete_before=2100-01-01T00:00:00Z&wait_ms=30000")
        for connection in connections:
            connection.request("POST", "/v1/sinks/totals/keys", body)

        with ThreadPoolExecutor(1) as executor:
            first_wait = executor.submit(first_connection.getresponse)
            plain_connection.request("POST", "/v1/sinks/totals/keys", json.dumps({"keys": keys[:1000]}))
            self.assertEqual(plain_connection.getresponse().status, 200)
            self.assertFalse(first_wait.done())
        self.assertEqual({connection.getresponse().status for connection in connections}, {503})

    def test_idle_reads_let_other_reads_pass(self):
        plain_connection, *connections = self.open_connections(401)
        for connection in connections:
            connection.request("GET", "/v1/sinks/errors?wait_ms=30000")

        with ThreadPoolExecutor(1) as executor:
            first_wait = executor.submit(connections[0].getresponse)
            for _ in range(6):
                plain_connection.request("GET", "/v1/sinks/errors")
                response = plain_connection.getresponse()
                self.assertEqual((response.status, response.read()), (200, b""))
            self.assertFalse(first_wait.done())
        self.assertEqual({connection.getresponse().status for connection in connections[1:]}, {200})

    def test_decimals_keep_every_digit(self):
        client, price = self.connect(), Decimal("9999999999999999.99")
        producer = client.open_producer("prices", "0")
        producer.send([{"price": price, "units": 3, "time": START, "weight": 0.1}])
        producer.seal(START + HOUR)

        answer = client.open_table("prices").get(price, complete_before=START + HOUR)
        for record in (answer.record, *self.read_records(client.open_consumer("prices"), 1)):
            values = [record["price"], record["units"], record["weight"]]
            self.assertEqual(repr(values), repr([price, Decimal(3), 0.1]))

    def test_keys_may_be_nan_or_infinite(self):
        client, scores = self.connect(), [float("nan"), float("inf"), float("-inf"), 0.1]
        producer = client.open_producer("scores", "0")
        producer.send([{"score": score, "id": index, "time": START} for index, score in enumerate(scores)])
        producer.seal(START + HOUR)

        answers = client.open_table("scores").get_many(scores, complete_before=START + HOUR)
        self.assertEqual([answer.record["id"] for answer in answers], [0, 1, 2, 3])
        with self.assert_error_code("INVALID_KEY"):
            client.open_table("versions").get(float("nan"))

    def test_limited_credential_looks_up_only_its_sink(self):
        credential_file = self.directory / "authorization.pem"
        self.run_command("credentials", "--role=consumer", "--sink=totals", f"--output={credential_file}")
        client = self.connect(credential_file=credential_file)

        self.assertIsNone(client.open_table("totals").get("absent").record)
        with self.assert_error_code("PERMISSION_DENIED"):
            client.open_table("hourly").get(("absent", START))

    def test_refusals_name_their_cause(self):
        with self.assert_error_code("NO_KEY"):
            self.connect().open_table("payments").get("any")
        with self.assert_error_code("INVALID_KEY"):
            self.connect().open_table("hourly").get("one value")
        with self.assert_error_code("INVALID_CURSOR"):
            self.connect().open_table("totals", cursor="damaged").get("any")
