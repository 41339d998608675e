"""A local cluster for a check. The working directory must be the project's root."""

import glob
import json
import os
import re
import shutil
import signal
import ssl
import subprocess
import sys
import time
import traceback
import urllib.request

CHECK_DIRECTORY = os.path.dirname(os.path.abspath(sys.argv[0]))
SEALFLOW = os.path.abspath("bin/sealflow")
IS_CONTROL = os.environ.get("CONTROL") == "1"
WORKERS = ["worker-1", "worker-2", "worker-3"]
START_TIME = time.time()


def print_log(*values):
    print("[%6.1f]" % (time.time() - START_TIME), *values, flush=True)


def get_java_tool(name):
    return os.path.join(subprocess.check_output(["bin/find-jdk"], text=True).strip(), "bin", name)


def get_class_path():
    subprocess.run([SEALFLOW, "--version"], check=True, stdout=subprocess.DEVNULL)
    directory = "lib" if os.path.isdir("lib") else max(glob.glob(".sealflow/build/*/"), key=os.path.getmtime)
    return os.path.join(os.path.abspath(directory), "*")


def wait_until(predicate, timeout_seconds, interval_seconds=0.5):
    deadline = time.time() + timeout_seconds
    while time.time() < deadline:
        if predicate():
            return True
        time.sleep(interval_seconds)
    return False


def run_check(check):
    """Exits with 0 if check() returns true, with 1 if it returns false, and with 2 if it throws."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        is_kept = check()
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print("PASS" if is_kept else "FAIL")
    sys.exit(0 if is_kept else 1)


class Cluster:
    """Three controllers, ingest nodes and workers in a temporary directory, which is deleted on exit."""

    def __init__(self, memory="512MiB", *start_options):
        self.class_path = get_class_path()
        self.directory = subprocess.check_output(["mktemp", "-d"], text=True).strip()
        self.start_options = ("--gateways", "0", "--setting", "memory=" + memory, *start_options)
        self.environment = dict(os.environ, SEALFLOW_CLUSTER=self.directory, SEALFLOW_JAVA_OPTIONS="-Xmx1g -XX:ActiveProcessorCount=2")
        self.child_processes = []
        self.jar = None

    def __enter__(self):
        try:
            sources = glob.glob(os.path.join(CHECK_DIRECTORY, "*.java"))
            if sources:
                self.jar = self.get_path("components.jar")
                subprocess.run([get_java_tool("javac"), "-cp", self.class_path, "-d", self.get_path("classes"), *sources], check=True)
                subprocess.run([get_java_tool("jar"), "cf", self.jar, "-C", self.get_path("classes"), "."], check=True)
            self.require_command("cluster", "start", *self.start_options)
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for process in self.child_processes:
            process.kill()
        self.kill_nodes(list(self.get_node_pids()))
        if os.environ.get("LOG_DIRECTORY"):
            shutil.copytree(self.get_path("logs"), os.environ["LOG_DIRECTORY"], dirs_exist_ok=True)
        shutil.rmtree(self.directory, ignore_errors=True)

    def get_path(self, name):
        return os.path.join(self.directory, name)

    def run_command(self, *arguments, timeout_seconds=150):
        try:
            result = subprocess.run(
                [SEALFLOW, *arguments],
                env=self.environment,
                cwd=self.directory,
                encoding="utf-8",
                stdin=subprocess.DEVNULL,
                capture_output=True,
                timeout=timeout_seconds,
            )
            return result.returncode, result.stdout, result.stderr
        except subprocess.TimeoutExpired:
            return 124, "", "timeout after %d s" % timeout_seconds

    def require_command(self, *arguments):
        status, output, errors = self.run_command(*arguments)
        if status != 0:
            raise RuntimeError("%s exited with status %d: %s" % (" ".join(arguments), status, (output + errors)[-2000:]))
        return output + errors

    def start_command(self, *arguments, **options):
        self.child_processes.append(subprocess.Popen([SEALFLOW, *arguments], env=self.environment, cwd=self.directory, **options))
        return self.child_processes[-1]

    def deploy_pipeline(self, text, *options):
        with open(self.get_path("pipeline.yaml"), "w") as file:
            file.write(text)
        return self.require_command("deploy", "pipeline.yaml", *(("--jar", self.jar) if self.jar else ()), *options)

    def produce_lines(self, source, lines, *options):
        with open(self.get_path("input"), "w", encoding="utf-8") as file:
            file.writelines(line + "\n" for line in lines)
        return self.require_command("produce", source, "input", "--new-input", *options).strip()

    def consume_records(self, sink):
        """Returns the exit status of consume, which is 3 if the sink's stages make no progress, and the records."""
        status, output, errors = self.run_command("consume", sink)
        if status != 0:
            print_log("consume %s exited with status %d: %s" % (sink, status, errors.strip()[-600:]))
        return status, [json.loads(line) for line in output.split("\n") if line]

    def get_node_pids(self):
        """Returns the process id of each running node whose command line names this cluster's file."""
        pids = {}
        for path in glob.glob("/proc/[0-9]*/cmdline"):
            try:
                with open(path, errors="replace") as file:
                    arguments = file.read().split("\0")
            except OSError:
                continue
            if "io.sealflow.node.NodeMain" in arguments:
                index = arguments.index("io.sealflow.node.NodeMain")
                if arguments[index + 1].startswith(self.directory + "/"):
                    pids[arguments[index + 2]] = int(path.split("/")[2])
        return pids

    def get_exited_workers(self):
        return sorted(set(WORKERS) - set(self.get_node_pids()))

    def kill_nodes(self, names):
        for name, pid in self.get_node_pids().items():
            if name in names:
                try:
                    os.kill(pid, signal.SIGKILL)
                except ProcessLookupError:
                    pass
        wait_until(lambda: not set(names) & set(self.get_node_pids()), 20, 0.1)

    def get_metrics(self, node_name, pattern):
        """Returns the values of the node's metrics whose name matches pattern, or none if it does not answer."""
        with open(self.get_path("cluster.yaml")) as file:
            port = int(re.search(r"name: %s\n.*?http_port: (\d+)" % node_name, file.read(), re.S).group(1))
        context = ssl.create_default_context(cafile=self.get_path("credentials/ca.pem"))
        context.load_cert_chain(self.get_path("credentials/admin.pem"))
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context))
        try:
            with opener.open("https://127.0.0.1:%d/metrics" % port, timeout=5) as response:
                lines = response.read().decode().splitlines()
        except OSError:
            return {}
        return {line.rsplit(" ", 1)[0]: float(line.rsplit(" ", 1)[1]) for line in lines if re.match(pattern, line)}

    def find_log_lines(self, node_name, pattern):
        with open(self.get_path("logs/%s.log" % node_name), errors="replace") as file:
            return [line.strip()[:400] for line in file if re.search(pattern, line)]
