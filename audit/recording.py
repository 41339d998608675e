"""Deploys the audit's pipeline, runs the clients and records their history."""

import itertools
import random
import signal
import subprocess
import threading
import time
import traceback
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from adapter import Adapter
from consumers import SinkReader, follow_gateway_sink
from expected import SINKS
from gateway import Gateway
from history import HistoryWriter
from lookups import LookupFunction, declare_tables, look_up_in_java, look_up_over_http, run_lookups
from model import ADDED_SINK, SUBSCRIBED_SINK
from producers import GATEWAY_PRODUCER, PRODUCERS, ProducerDriver
from product import AUDIT_DIRECTORY, Product

PIPELINE_FILE = AUDIT_DIRECTORY / "pipeline.yaml"
ADDED_COMPONENT = f"""\
  {ADDED_SINK}:
    type: aggregate
    input: payments
    by: [key, slot]
    compute: {{total: sum(amount), event_count: count(*), id_sum: sum(id)}}
"""
PRODUCER_PROCESS_COUNT = 3
MEAN_CLIENT_FAULT_GAP_SECONDS = 12
LONG_PAUSE_SECONDS = 12
CLIENT_FAULTS = (("kill", 0), ("pause", 3), ("pause", LONG_PAUSE_SECONDS))
MAX_REPLACEMENT_GAP_SECONDS = 6
MAX_FAULT_DELAY_SECONDS = 15
SHARD_COUNTS = (1, 2, 3, 4, 5)
# Bounds eventual progress on a cluster without faults. It is not a latency target.
PROGRESS_TIMEOUT_SECONDS = 180


@dataclass(frozen=True)
class RecordingOptions:
    product: Product
    cluster_file: Path
    gateway_url: str | None
    output_directory: Path
    seed: int
    rate: int
    shard_count: int
    is_earlier_release: bool


class Recording:
    """The clients of one audit. A client thread that fails or stalls is recorded as a failure."""

    def __init__(self, options: RecordingOptions) -> None:
        self._options = options
        directory = options.output_directory
        self._adapter_command = [*options.product.compile_adapter(directory / "classes"), str(options.cluster_file)]
        self._product = options.product
        jar = options.product.compile_components(directory)
        self._deploy_options: list[str | Path] = ["--cluster", options.cluster_file, "--jar", jar]
        text = PIPELINE_FILE.read_text()
        self._pipeline_file = directory / "pipeline.yaml"
        self._pipeline_file.write_text(text if options.is_earlier_release else declare_tables(text))
        options.product.run_command(
            "deploy", self._pipeline_file, *self._deploy_options, "--shards", str(options.shard_count)
        )
        self._has_replacements = False
        self._is_replaced = False
        self._is_upgraded = False
        self._is_switching = threading.Event()
        self._switch_seconds = 1.0
        self.history = HistoryWriter(directory / "history.jsonl", options.is_earlier_release)
        self._adapters: list[Adapter] = []
        self._producer_adapters = [self._start_adapter() for _ in range(PRODUCER_PROCESS_COUNT)]
        self._consumer_adapter = self._start_adapter()
        self.readers = {sink: SinkReader(sink, "live", self._consumer_adapter, self.history) for sink in SINKS}
        self._stop = threading.Event()
        self._is_drained = threading.Event()
        # Held while a client fault is active, and by an outage that must not overlap with one.
        self.client_fault_lock = threading.Lock()
        # Held during a replacement, which pauses every output, and while output or a recovery is awaited.
        self.replacement_lock = threading.Lock()
        self._load_threads: list[threading.Thread] = []
        self._reader_threads: list[threading.Thread] = []
        self._drivers: list[ProducerDriver] = []

    def start_load(self) -> None:
        options = self._options
        gateway = None
        if options.gateway_url:
            gateway = Gateway(options.gateway_url, options.cluster_file.parent / "credentials")
            task = partial(follow_gateway_sink, gateway, self.history, self._is_drained)
            self._reader_threads.append(self._start_thread("gateway reader", task))
        for spec in PRODUCERS:
            clients = [gateway] if gateway and spec == GATEWAY_PRODUCER else self._producer_adapters
            self._drivers.append(ProducerDriver(spec, clients, self.history, options.seed, options.rate))
        # No producer seals before all permanent ones have opted out of the session timeout.
        permanent = [driver for driver in self._drivers if not driver.spec.is_removable]
        self._join_threads([self._start_thread(f"opening {driver.spec}", driver.open_session) for driver in permanent])
        for driver in self._drivers:
            self._load_threads.append(self._start_thread(f"{driver.spec}", partial(driver.run_load, self._stop)))
        self._load_threads.append(self._start_thread("client faults", self._inject_client_faults))
        for sink, reader in self.readers.items():
            task = partial(reader.follow_sink, self._is_drained, options.seed)
            self._reader_threads.append(self._start_thread(f"reader of {sink}", task))
        if not options.is_earlier_release:
            self._start_lookups(gateway)

    def wait_for_switch(self, fraction: float) -> None:
        """If replacements run, returns at about that fraction of the next one's duration."""
        if self._has_replacements and self._is_switching.wait(PROGRESS_TIMEOUT_SECONDS):
            time.sleep(fraction * self._switch_seconds)

    def start_replacements(self) -> None:
        self._has_replacements = True
        self._load_threads.append(self._start_thread("replacements", self._replace_repeatedly))

    def upgrade_clients(self, product: Product) -> None:
        """Kills every client process. The successors use the libraries of product, and the stored cursors."""
        self._product = product
        self._is_upgraded = True
        class_directory = self._options.output_directory / "upgraded-classes"
        self._adapter_command = [*product.compile_adapter(class_directory), str(self._options.cluster_file)]
        for adapter in self._adapters:
            adapter.upgrade_process(self._adapter_command)

    def finish_load(self) -> None:
        """Ends the streams, and waits until the pipeline has drained and the readers have caught up."""
        self.history.append_record("load_end")
        self._stop.set()
        self._join_threads(self._load_threads)
        self._join_threads([self._start_thread(f"ending {driver.spec}", driver.end_stream) for driver in self._drivers])
        request = {"operation": "drain", "timeout_seconds": PROGRESS_TIMEOUT_SECONDS}
        result = self._consumer_adapter.start_call(request).result()
        if "error" in result:
            self.history.append_record("failure", message=f"the pipeline did not drain: {result}")
        self._is_drained.set()
        if self._is_replaced:
            reader = SinkReader(ADDED_SINK, "live", self._consumer_adapter, self.history)
            self._reader_threads.append(self._start_thread(f"reader of {ADDED_SINK}", reader.read_to_end))
        self._join_threads(self._reader_threads)

    def reread_sinks(self, reader_name: str) -> None:
        """Reads every retained sink from its start with a new client."""
        adapter = self._start_adapter()
        sinks = [sink for sink in SINKS if sink != SUBSCRIBED_SINK]
        self._join_threads(
            [
                self._start_thread(
                    f"{reader_name} of {sink}", SinkReader(sink, reader_name, adapter, self.history).read_to_end
                )
                for sink in sinks
            ]
        )

    def stop_clients(self) -> None:
        for adapter in self._adapters:
            adapter.stop_process()

    def _start_lookups(self, gateway: Gateway | None) -> None:
        def start_client(name: str, look_up: LookupFunction, readers: dict[str, SinkReader]) -> None:
            task = partial(run_lookups, name, look_up, readers, self.history, self._is_drained)
            self._reader_threads.append(self._start_thread(f"lookups through {name}", task))

        directory = self._options.output_directory
        command = [
            *self._product.compile_adapter(directory / "classes", "LookupAdapter"),
            str(self._options.cluster_file),
        ]
        self._adapters.append(Adapter(command, directory / "lookups.log"))
        start_client("Java", partial(look_up_in_java, self._adapters[-1]), self.readers)
        if gateway:
            start_client("HTTP", partial(look_up_over_http, gateway, {}), {})

    def _replace_repeatedly(self) -> None:
        """Adds ADDED_COMPONENT and changes the shard count. All other components are kept, with their results.

        With an unchanged file, each stage is resharded by itself. An added comment makes the whole pipeline switch.
        """
        pipeline_file = self._options.output_directory / "replacement.yaml"
        pipeline_file.write_text(
            self._pipeline_file.read_text().replace("sinks: [", f"{ADDED_COMPONENT}sinks: [{ADDED_SINK}, ")
        )
        generator = random.Random(f"{self._options.seed}/replacements")
        shard_count = self._options.shard_count
        while not self._stop.wait(generator.uniform(0.5, MAX_REPLACEMENT_GAP_SECONDS)):
            shard_count = generator.choice([count for count in SHARD_COUNTS if count != shard_count])
            if generator.random() < 0.5:
                pipeline_file.write_text(pipeline_file.read_text() + "# edited\n")
            options = ("--replace", "--no-verify", "--shards", str(shard_count))
            command = [self._product.launcher, "deploy", pipeline_file, *self._deploy_options, *options]
            with self.replacement_lock:
                result = self._run_replacement(command)
                if self._is_upgraded and result.returncode != 0 and "recorded no event times" in result.stdout:
                    result = self._run_replacement([*command, "--accept", ADDED_SINK])
            self._is_replaced |= result.returncode == 0
            print(f"{time.strftime('%T')} replacement with {shard_count} shards: exit {result.returncode}", flush=True)
            self.history.append_record(
                "replacement", shard_count=shard_count, status=result.returncode, output=result.stdout
            )

    def _run_replacement(self, command: list[str | Path]) -> "subprocess.CompletedProcess[str]":
        output = ""
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as process:
            assert process.stdout
            started_at = time.monotonic()
            for line in process.stdout:
                output += line
                # The switch follows the last line of the report.
                if line.startswith("Components:"):
                    started_at = time.monotonic()
                    self._is_switching.set()
        self._is_switching.clear()
        self._switch_seconds = min(time.monotonic() - started_at, MAX_FAULT_DELAY_SECONDS)
        return subprocess.CompletedProcess(command, process.returncode, output)

    def _inject_client_faults(self) -> None:
        generator = random.Random(f"{self._options.seed}/clients")
        faults = itertools.cycle(generator.sample(CLIENT_FAULTS, len(CLIENT_FAULTS)))
        while not self._stop.wait(generator.uniform(0.5, 1.5) * MEAN_CLIENT_FAULT_GAP_SECONDS):
            kind, pause_seconds = next(faults)
            # A long pause targets a producer that the session timeout may remove.
            is_long = pause_seconds == LONG_PAUSE_SECONDS
            clients = [driver.get_client() for driver in self._drivers if driver.spec.is_removable or not is_long]
            adapter = generator.choice(
                [client for client in clients if isinstance(client, Adapter)] or self._producer_adapters
            )
            with self.client_fault_lock:
                self.history.append_record("fault", kind=kind, target="producer process")
                adapter.send_signal(signal.SIGKILL if kind == "kill" else signal.SIGSTOP)
                if kind == "pause":
                    self._stop.wait(pause_seconds)
                    adapter.send_signal(signal.SIGCONT)

    def _start_adapter(self) -> Adapter:
        log_file = self._options.output_directory / f"client-{len(self._adapters)}.log"
        self._adapters.append(Adapter(self._adapter_command, log_file))
        return self._adapters[-1]

    def _start_thread(self, name: str, task: Callable[[], None]) -> threading.Thread:
        def run_task() -> None:
            try:
                task()
            except Exception:
                self.history.append_record("failure", message=f"{name}: {traceback.format_exc()}")

        thread = threading.Thread(target=run_task, name=name, daemon=True)
        thread.start()
        return thread

    def _join_threads(self, threads: list[threading.Thread]) -> None:
        deadline = time.monotonic() + PROGRESS_TIMEOUT_SECONDS
        for thread in threads:
            thread.join(max(0, deadline - time.monotonic()))
        if stalled := [thread.name for thread in threads if thread.is_alive()]:
            raise TimeoutError(f"no progress for {PROGRESS_TIMEOUT_SECONDS} s: {', '.join(stalled)}")
