"""Locates the product's command and libraries, and compiles the audit's Java sources against them."""

import os
import re
import subprocess
from functools import cached_property
from pathlib import Path

AUDIT_DIRECTORY = Path(__file__).resolve().parent


class Product:
    """A source tree or an unpacked distribution of Sealflow."""

    def __init__(self, home: Path) -> None:
        self.launcher = home.resolve() / "bin" / "sealflow"

    def run_command(self, *arguments: str | Path) -> None:
        subprocess.run([self.launcher, *arguments], check=True)

    def get_java_tool(self, name: str) -> str:
        java_home = re.findall(r"java\.home = (.*)", self._properties)[0]
        return f"{java_home}/bin/{name}"

    def compile_adapter(self, class_directory: Path, class_name: str = "ClientAdapter") -> list[str]:
        """Compiles the file of class_name and returns the command that runs it."""
        self._compile_sources([AUDIT_DIRECTORY / f"{class_name}.java"], class_directory)
        return [
            self.get_java_tool("java"),
            *("--enable-native-access=ALL-UNNAMED", "--sun-misc-unsafe-memory-access=allow"),
            *("-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-Xmx768m"),
            # By default, the JVM writes its warnings to the standard output, which carries the results.
            *("-Xlog:disable", "-Xlog:all=warning:stderr"),
            *("-cp", f"{class_directory}:{self._get_class_path()}", class_name),
        ]

    def compile_components(self, output_directory: Path) -> Path:
        """Returns a jar of the classes in components/."""
        class_directory, jar = output_directory / "components", output_directory / "components.jar"
        self._compile_sources(sorted(AUDIT_DIRECTORY.glob("components/*.java")), class_directory)
        subprocess.run([self.get_java_tool("jar"), "cf", jar, "-C", class_directory, "."], check=True)
        return jar

    @cached_property
    def _properties(self) -> str:
        environment = {**os.environ, "SEALFLOW_JAVA_OPTIONS": "-XshowSettings:properties"}
        command = [str(self.launcher), "--help"]
        return subprocess.run(command, env=environment, capture_output=True, text=True, check=True).stderr

    def _get_class_path(self) -> str:
        return str(re.findall(r"(/.*)/sealflow-client-.*\.jar", self._properties)[0]) + "/*"

    def _compile_sources(self, sources: list[Path], class_directory: Path) -> None:
        options = ["-cp", self._get_class_path(), "-d", str(class_directory)]
        subprocess.run([self.get_java_tool("javac"), *options, *sources], check=True)
