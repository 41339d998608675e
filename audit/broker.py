"""A Kafka broker on loopback, from Maven's artifacts."""

import subprocess

from directed import Deployment
from ports import reserve_port_pairs
from product import AUDIT_DIRECTORY

CLUSTER_ID = "c2VhbGZsb3ctYXVkaXQtMA"


class Broker:
    def __init__(self, deployment: Deployment) -> None:
        self._deployment = deployment
        directory = deployment.directory
        [port] = reserve_port_pairs(1)
        self.address = f"127.0.0.1:{port}"
        properties = {
            "node.id": 0,
            "process.roles": "broker,controller",
            "controller.quorum.voters": f"0@127.0.0.1:{port + 1}",
            "controller.listener.names": "CONTROLLER",
            "listeners": f"PLAINTEXT://{self.address},CONTROLLER://127.0.0.1:{port + 1}",
            "log.dirs": directory / "broker",
            "auto.create.topics.enable": "false",
            "offsets.topic.num.partitions": 1,
            "offsets.topic.replication.factor": 1,
            "transaction.state.log.num.partitions": 1,
            "transaction.state.log.replication.factor": 1,
            "transaction.state.log.min.isr": 1,
        }
        self._properties_file = directory / "broker.properties"
        self._properties_file.write_text("".join(f"{key}={value}\n" for key, value in properties.items()))
        class_path_file = directory / "broker.classpath"
        project_options = ["--quiet", "--file", str(AUDIT_DIRECTORY / "kafka-broker.xml")]
        goal = ["org.apache.maven.plugins:maven-dependency-plugin:3.8.1:build-classpath"]
        subprocess.run(["mvn", *project_options, *goal, f"-Dmdep.outputFile={class_path_file}"], check=True)
        java = deployment.product.get_java_tool("java")
        self._java_command = [java, "-Xmx1g", "-XX:TieredStopAtLevel=1", "-cp", class_path_file.read_text()]
        format_options = ["format", f"--cluster-id={CLUSTER_ID}", f"--config={self._properties_file}"]
        subprocess.run(
            [*self._java_command, "kafka.tools.StorageTool", *format_options], check=True, capture_output=True
        )
        self._process = self._start_process()

    def restart_process(self) -> None:
        self._process.kill()
        self._process.wait()
        self._process = self._start_process()

    def _start_process(self) -> "subprocess.Popen[bytes]":
        return self._deployment.start_process("broker", [*self._java_command, "kafka.Kafka", self._properties_file])
