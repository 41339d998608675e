"""A loopback cluster of separate processes, optionally behind TCP proxies. The working directory is the project's root."""
import asyncio
import glob
import json
import os
import random
import shutil
import signal
import socket
import ssl
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.request
from pathlib import Path

IS_CONTROL = os.environ.get("CONTROL") == "1"
START_TIME = time.monotonic()
DEFAULT_ROLES = {**{f"c{i}": ["controller", "sequencer"] for i in (1, 2, 3)}, **{f"i{i}": ["ingest"] for i in (1, 2, 3)},
                 **{f"w{i}": ["worker"] for i in (1, 2, 3)}}


def print_log(*values):
    print(f"[{time.monotonic() - START_TIME:5.1f}]", *values, flush=True)


def wait_until(predicate, timeout_seconds):
    deadline = time.monotonic() + timeout_seconds
    while not (result := predicate()) and time.monotonic() < deadline:
        time.sleep(0.3)
    return result


def find_free_ports(count):
    while True:
        first_port = random.SystemRandom().randrange(14000, 16000 - count)
        try:
            for port in range(first_port, first_port + count):
                with socket.socket() as probe:
                    probe.bind(("127.0.0.1", port))
            return list(range(first_port, first_port + count))
        except OSError:
            continue


class Cluster:
    def __init__(self, roles_by_name=DEFAULT_ROLES, directory=None, has_proxies=False, root=".", **settings):
        self.directory = Path(directory or tempfile.mkdtemp(prefix="sealflow-check-"))
        self.directory.mkdir(exist_ok=True)
        self.is_temporary = directory is None
        self.root, self.has_proxies = os.path.abspath(root), has_proxies
        self.processes, self.node_processes, self.cut_links, self.servers = [], {}, set(), {}
        self.environment = dict(os.environ, SEALFLOW_JAVA_OPTIONS="-XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2")
        ports = find_free_ports(2 * len(roles_by_name))
        self.nodes = {name: {"id": index + 1, "name": name, "zone": f"zone-{index % 3 + 1}", "port": ports[2 * index], "roles": roles}
                      for index, (name, roles) in enumerate(roles_by_name.items())}
        self.hosts = {name: f"127.0.1.{index + 1}" if has_proxies else "127.0.0.1" for index, name in enumerate([*self.nodes, "client"])}
        self.write_cluster_files(**settings)
        if has_proxies:
            self.loop = asyncio.new_event_loop()
            threading.Thread(target=self.loop.run_forever, daemon=True).start()

    def write_cluster_files(self, **settings):
        for name, host in {**self.hosts, "cluster": "127.0.0.1"}.items():
            self.write_file(f"{name}.yaml", json.dumps({"settings": {"memory": "512MiB", "listen_host": "127.0.0.1", **settings},
                                                        "nodes": [{**node, "host": host} for node in self.nodes.values()]}))

    def __enter__(self):
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        try:
            self.run_sealflow("credentials")
            context = ssl.create_default_context(cafile=self.directory / "credentials/ca.pem")
            context.check_hostname = False
            context.load_cert_chain(self.directory / "credentials/admin.pem")
            self.opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context))
            self.start_nodes(*self.nodes)
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for process in self.processes:
            process.kill()
            process.wait()
        if "LOG_DIRECTORY" in os.environ:
            os.makedirs(os.environ["LOG_DIRECTORY"], exist_ok=True)
            for path in self.directory.glob("*.log"):
                shutil.copy(path, os.environ["LOG_DIRECTORY"])
        if self.is_temporary:
            shutil.rmtree(self.directory, ignore_errors=True)

    def write_file(self, name, text):
        (self.directory / name).write_text(text)
        return name

    async def open_proxies(self, target):
        async def copy_bytes(reader, writer, link):
            try:
                while True:
                    data = await reader.read(1 << 18)
                    while link in self.cut_links:
                        await asyncio.sleep(0.05)
                    if not data:
                        break
                    writer.write(data)
                    await writer.drain()
            except OSError:
                pass
            writer.close()

        async def forward_connection(source, reader, writer):
            try:
                target_reader, target_writer = await asyncio.open_connection("127.0.0.1", port)
            except OSError:
                return writer.close()
            await asyncio.gather(copy_bytes(reader, target_writer, (source, target)), copy_bytes(target_reader, writer, (target, source)))
        port = self.nodes[target]["port"]
        if target not in self.servers:
            self.servers[target] = [await asyncio.start_server(lambda reader, writer, source=source: forward_connection(source, reader, writer), host, port)
                                    for source, host in self.hosts.items() if source != target]

    def start_process(self, log_name, *arguments, **options):
        with open(self.directory / f"{log_name}.log", "a") as log_file:
            options = {"stdin": subprocess.DEVNULL, "stdout": log_file, "stderr": log_file, **options}
            process = subprocess.Popen(list(map(str, arguments)), cwd=self.directory, env=self.environment, **options)
        self.processes.append(process)
        return process

    def start_nodes(self, *names, awaits_health=True):
        for name in names:
            if self.has_proxies:
                asyncio.run_coroutine_threadsafe(self.open_proxies(name), self.loop).result()
            self.node_processes[name] = self.start_process(name, f"{self.root}/bin/sealflow", "node", "--cluster", self.directory / f"{name}.yaml", name)
        for name in names if awaits_health else ():
            if not wait_until(lambda: self.fetch_page(name, "health") is not None, 120):
                raise TimeoutError(f"node={name} did not become healthy")

    def signal_nodes(self, signal_number, *names):
        for name in names:
            self.node_processes[name].send_signal(signal_number)

    def kill_nodes(self, *names):
        self.signal_nodes(signal.SIGKILL, *names)
        for name in names:
            self.node_processes[name].wait()
            for server in self.servers.pop(name, []):
                self.loop.call_soon_threadsafe(server.close)

    def run_sealflow(self, *arguments, check=True, input_text="", timeout_seconds=150):
        try:
            result = subprocess.run([f"{self.root}/bin/sealflow", *map(str, arguments), "--cluster", self.directory / "cluster.yaml"], cwd=self.directory,
                                    env=self.environment, input=input_text, capture_output=True, text=True, timeout=timeout_seconds)
        except subprocess.TimeoutExpired:
            result = subprocess.CompletedProcess(arguments, 124, "", f"timeout_seconds={timeout_seconds} passed")
        if check and result.returncode != 0:
            raise RuntimeError(f"sealflow {arguments} exited with status={result.returncode}: {result.stdout[-2000:]}{result.stderr[-2000:]}")
        return result

    def deploy_pipeline(self, text, *options, check=True):
        result = self.run_sealflow("deploy", self.write_file("pipeline.yaml", text), *options, check=check)
        print_log("deploy", *options, f"exited with status={result.returncode}\n" + (result.stdout + result.stderr).rstrip())
        return result

    def produce_records(self, source, records, *options):
        return self.run_sealflow("produce", source, *options, input_text="".join(json.dumps(record) + "\n" for record in records))

    def consume_records(self, sink, *options):
        result = self.run_sealflow("consume", sink, *options, check=False)
        if result.returncode != 0:
            print_log(f"consume {sink} exited with status={result.returncode}: {result.stderr[-1500:]}")
        return [json.loads(line) for line in result.stdout.splitlines()]

    def get_status(self):
        result = self.run_sealflow("cluster", "status", check=False)
        return result.stdout + result.stderr

    def fetch_page(self, name, page):
        try:
            with self.opener.open(f"https://127.0.0.1:{self.nodes[name]['port'] + 1}/{page}", timeout=3) as response:
                return response.read().decode()
        except Exception:
            return None

    def get_java_tool(self, name):
        return subprocess.check_output([f"{self.root}/bin/find-jdk"], text=True).strip() + "/bin/" + name

    def get_class_path(self):
        library = f"{self.root}/lib"
        return (library if os.path.isdir(library) else max(glob.glob(f"{self.root}/.sealflow/build/*/"), key=os.path.getmtime)) + "/*"

    def build_jar(self, name, *source_files):
        classes_directory = self.directory / f"{name}-classes"
        subprocess.run([self.get_java_tool("javac"), "-proc:none", "-cp", self.get_class_path(), "-d", classes_directory, *source_files], cwd=self.directory, check=True)
        subprocess.run([self.get_java_tool("jar"), "cf", self.directory / name, "-C", classes_directory, "."], check=True)
        return name


def run_check(check_promise):
    """Exit with 0 if check_promise returns True, with 1 if it returns False, and with 2 on an exception."""
    try:
        exit_status = 0 if check_promise() else 1
    except Exception:
        traceback.print_exc()
        exit_status = 2
    print_log(["the promise holds", "the promise is BROKEN", "harness error"][exit_status])
    sys.exit(exit_status)
