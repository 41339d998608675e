#!/usr/bin/env python3
"""Copies a topic through a pipeline into other topics, while the connectors, the broker and the nodes fail."""

import itertools
import json
import signal
import subprocess
import time
from collections import Counter
from collections.abc import Callable, Iterator
from functools import partial

from broker import Broker
from cluster import MINIMAL_NODE_COUNTS, Layout, wait_until
from directed import Deployment, Suite, describe_differences, run_suites
from expected import group_by
from gateway import parse_time
from model import SECOND_MS, START_TIME_MS, Json

PARTITION_COUNT = 3
MAX_LATENESS_MS = 1_000
DEAD_LETTER_TOPIC = "input.dead-letter"
PROGRESS_TIMEOUT_SECONDS = 240
KILL_COUNT = 3
SETTLING_SECONDS = 5


class Connector:
    """An import or export command, which is restarted as a service manager would."""

    def __init__(self, deployment: Deployment, *arguments: str) -> None:
        self._start_process = partial(
            deployment.start_process, "-".join(arguments[:2]), deployment.create_command("kafka", *arguments)
        )
        self.process: subprocess.Popen[bytes] = self._start_process()

    def restart_if_ended(self) -> None:
        if self.process.poll() is not None:
            self.process = self._start_process()

    def replace_process(self) -> "subprocess.Popen[bytes]":
        """Starts a second process, and returns the first."""
        previous, self.process = self.process, self._start_process()
        return previous


class KafkaScenario:
    def __init__(self, deployment: Deployment) -> None:
        self._deployment = deployment
        self._random = deployment.random
        self._broker = Broker(deployment)
        self._kafka = deployment.start_adapter("KafkaAdapter", self._broker.address)
        self._ids = itertools.count()
        self.stall_count = 0
        self._time_ms = START_TIME_MS
        # The values of committed records, by their kind.
        self._values: dict[str, list[str | None]] = {"timely": [], "late": [], "invalid": []}
        self._records: dict[str, list[list[str]]] = {"events": [], "counts": [], DEAD_LETTER_TOPIC: []}
        for topic in ("input", *self._records):
            self._call("create", topic=topic, partition=PARTITION_COUNT)
        server = ("--bootstrap-server", self._broker.address)
        lateness = ("--max-lateness", f"{MAX_LATENESS_MS}ms")
        self._importer = Connector(deployment, "import", "events", "--topic", "input", *lateness, *server)
        self._exporter = Connector(deployment, "export", "events", "--topic", "events", *server)
        self._count_exporter = Connector(deployment, "export", "counts", "--topic", "counts", *server)

    def inject_faults(self) -> None:
        cluster = self._deployment.cluster
        faults: list[Callable[[], None]] = [self._broker.restart_process, lambda: cluster.restart_nodes(cluster.nodes)]
        for connector in (self._importer, self._exporter):
            faults += [partial(self._kill_connector, connector)] * KILL_COUNT
            faults.append(partial(self._overlap_processes, connector))
        for inject_fault in self._random.sample(faults, len(faults)):
            self._send_until_exported()
            self._send_transactions()
            inject_fault()

    def check_topics(self) -> Iterator[str]:
        """A late record is either saved or a dead letter, depending on when its partition was sealed."""
        self._time_ms += 10 * MAX_LATENESS_MS
        for partition in range(PARTITION_COUNT):
            value = json.dumps({"id": next(self._ids), "time": self._time_ms})
            self._call("send", topic="input", partition=partition, values=[value])
            self._values["timely"].append(value)
        record_count = sum(map(len, self._values.values()))
        self._wait_for_records(lambda: self._count_records("events", DEAD_LETTER_TOPIC) >= record_count)
        events = [json.loads(value) for value, _ in self._records["events"]]
        windows = group_by(events, lambda event: parse_time(event["time"]) // SECOND_MS * SECOND_MS)
        del windows[max(windows)]
        self._wait_for_records(lambda: self._count_records("counts") >= len(windows))
        time.sleep(SETTLING_SECONDS)
        self._poll_topics()
        events = [json.loads(value) for value, _ in self._records["events"]]
        saved = [json.dumps({"id": event["id"], "time": parse_time(event["time"])}) for event in events]
        dead_letters = Counter(map(tuple, self._records[DEAD_LETTER_TOPIC]))
        late_values = {value for value in self._values["late"] if (value, "WINDOW_SEALED") in dead_letters}
        print(f"{len(saved):,} records were copied, and {len(late_values):,} were late", flush=True)
        expected = [value for value in self._values["timely"] + self._values["late"] if value not in late_values]
        yield from describe_differences("the topic events", zip(saved), zip(expected))
        actual_values = [(value,) for value, _ in self._records[DEAD_LETTER_TOPIC]]
        yield from describe_differences(DEAD_LETTER_TOPIC, actual_values, zip([*self._values["invalid"], *late_values]))
        counts = [json.loads(value) for value, _ in self._records["counts"]]
        yield from describe_differences(
            "the topic counts",
            [(parse_time(count["second"]), count["event_count"], count["id_sum"]) for count in counts],
            [(second, len(group), sum(event["id"] for event in group)) for second, group in windows.items()],
        )

    def check_deleted_records(self) -> Iterator[str]:
        self._kill_connector(self._importer)
        self._call("send", topic="input", partition=0, values=[json.dumps({"id": 0, "time": self._time_ms})])
        self._call("delete_records", topic="input", partition=0)
        self._importer.restart_if_ended()
        if not wait_until(lambda: bool(self._importer.process.poll()), PROGRESS_TIMEOUT_SECONDS):
            yield "the import continued after Kafka had deleted a record that it had not saved"

    def _kill_connector(self, connector: Connector) -> None:
        connector.process.kill()
        connector.process.wait()

    def _overlap_processes(self, connector: Connector) -> None:
        """Pauses a process until its successor has made progress, and then lets both run."""
        connector.process.send_signal(signal.SIGSTOP)
        previous = connector.replace_process()
        self._send_until_exported()
        previous.send_signal(signal.SIGCONT)
        self._send_until_exported()
        previous.kill()

    def _send_until_exported(self) -> None:
        """Keeps sending until a record that was sent during this call has been exported."""
        first_id = next(self._ids)
        first_index = self._count_records("events")

        def is_exported() -> bool:
            self._send_transactions()
            return any(json.loads(value)["id"] > first_id for value, _ in self._records["events"][first_index:])

        self._wait_for_records(is_exported)

    def _send_transactions(self) -> None:
        for partition in range(PARTITION_COUNT):
            records = [self._generate_record() for _ in range(self._random.randrange(1, 200))]
            is_aborted = self._random.random() < 0.2
            self._call(
                "send", topic="input", partition=partition, values=[value for _, value in records], abort=is_aborted
            )
            for kind, value in [] if is_aborted else records:
                self._values[kind].append(value)

    def _generate_record(self) -> tuple[str, str | None]:
        event_id = next(self._ids)
        self._time_ms += 2
        if self._random.random() < 0.01:
            return "invalid", self._random.choice((None, f"{{{event_id}", json.dumps({"id": -event_id - 1, "time": 0})))
        is_late = self._random.random() < 0.01
        delay_ms = self._random.randrange(20 * MAX_LATENESS_MS if is_late else MAX_LATENESS_MS)
        return "late" if is_late else "timely", json.dumps({"id": event_id, "time": self._time_ms - delay_ms})

    def _wait_for_records(self, condition: Callable[[], bool]) -> None:
        def poll_condition() -> bool:
            for connector in (self._importer, self._exporter, self._count_exporter):
                connector.restart_if_ended()
            self._poll_topics()
            return condition()

        if not wait_until(poll_condition, PROGRESS_TIMEOUT_SECONDS):
            self.stall_count += 1

    def _poll_topics(self) -> None:
        for topic, records in self._records.items():
            records += self._call("poll", topic=topic)["records"]

    def _count_records(self, *topics: str) -> int:
        return sum(len(self._records[topic]) for topic in topics)

    def _call(self, operation: str, **arguments: object) -> Json:
        result = self._kafka.start_call({"operation": operation, **arguments}).result(PROGRESS_TIMEOUT_SECONDS)
        if "error" in result:
            raise ChildProcessError(f"Kafka's client failed in {operation}; see KafkaAdapter.log")
        return result


def check_kafka(deployment: Deployment) -> Iterator[str]:
    scenario = KafkaScenario(deployment)
    scenario.inject_faults()
    yield from scenario.check_topics()
    if scenario.stall_count:
        yield f"records were not exported within {PROGRESS_TIMEOUT_SECONDS} s, {scenario.stall_count} times"
    yield from scenario.check_deleted_records()


if __name__ == "__main__":
    run_suites(__doc__, [Suite("kafka", "kafka.yaml", Layout(MINIMAL_NODE_COUNTS), [check_kafka])])
