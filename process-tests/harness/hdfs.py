"""Hadoop file systems: an HDFS service, and a view of a local directory."""

import contextlib
import glob
import os
import re
import subprocess
from pathlib import Path

from harness.installation import ROOT, find_jdk_program
from harness.network import find_free_ports
from harness.processes import Process, start_logged_process, stop_processes
from harness.verdicts import SetupError
from harness.waiting import require_condition


class Hdfs:
    """HDFS as in docs/storage.md. Its jars come from the local Maven repository, or from HDFS_LIB."""

    def __init__(self, directory: Path, stack: contextlib.ExitStack, data_node_count: int = 3) -> None:
        self.directory = directory
        self.port = find_free_ports()
        self.url = f"hdfs://127.0.0.1:{self.port}"
        configuration = self.directory / "conf"
        configuration.mkdir(parents=True)
        (configuration / "hdfs-site.xml").write_text(
            (ROOT / "config/hdfs-site.xml").read_text().replace(":8020", f":{self.port}")
        )
        # WebHDFS redirects to this name, and the machine's own may be unreachable in a test's network.
        (configuration / "core-site.xml").write_text(
            '<configuration><property name="dfs.datanode.hostname" value="localhost"/></configuration>'
        )
        self.client_configuration = self.directory / "client"
        self.client_configuration.mkdir()
        (self.client_configuration / "core-site.xml").write_text(
            f'<configuration><property name="fs.defaultFS" value="{self.url}"/></configuration>'
        )
        self.class_path = os.pathsep.join([str(configuration), *self.find_jars()])
        self.processes: dict[str, Process] = {}
        stack.callback(lambda: stop_processes(*self.processes.values()))
        subprocess.run(
            self.create_command(
                "name", "org.apache.hadoop.hdfs.server.namenode.NameNode", "-format", "-nonInteractive"
            ),
            check=True,
            capture_output=True,
        )
        for name in ["name", *(f"data{index}" for index in range(data_node_count))]:
            self.start_node(name)
        require_condition(
            lambda: self.run_shell("-put", "-f", ROOT / "LICENSE", "/ready").returncode == 0, 90, "HDFS", 1
        )

    @staticmethod
    def find_jars() -> list[str]:
        if "HDFS_LIB" in os.environ:
            return glob.glob(os.environ["HDFS_LIB"] + "/*.jar")
        jars = [
            str(jar)
            for jar in (ROOT / "lorvik-storage/target/plugins").iterdir()
            if re.match("hadoop|commons-logging|snappy", jar.name)
        ]
        for artifact in (
            "org/apache/hadoop/hadoop-client-minicluster/3.5.0",
            "ch/qos/reload4j/reload4j/1.2.22",
            "org/slf4j/slf4j-api/2.0.17",
        ):
            name, version = artifact.split("/")[-2:]
            jar = Path.home() / ".m2/repository" / artifact / f"{name}-{version}.jar"
            if not jar.exists():
                raise SetupError(f"{jar} is missing; set HDFS_LIB to the directory hdfs/lib of docs/storage.md")
            jars.append(str(jar))
        return jars

    def create_command(self, name: str, *arguments: object) -> list[str]:
        return [
            find_jdk_program("java"),
            "-Xmx400m",
            "-XX:+UseSerialGC",
            "-XX:TieredStopAtLevel=1",
            "--enable-native-access=ALL-UNNAMED",
            "-cp",
            self.class_path,
            f"-Djava.io.tmpdir={self.directory}",
            "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn",
            "-Dnamenode=127.0.0.1",
            "-Daddress=127.0.0.1",
            f"-Ddirectory={self.directory / name}",
            *map(str, arguments),
        ]

    def start_node(self, name: str) -> None:
        main_class = "namenode.NameNode" if name == "name" else "datanode.DataNode"
        command = self.create_command(name, "org.apache.hadoop.hdfs.server." + main_class)
        self.processes[name] = start_logged_process(command, self.directory / f"{name}.log")

    def kill_node(self, name: str) -> None:
        stop_processes(self.processes.pop(name))

    def run_shell(self, *arguments: object) -> subprocess.CompletedProcess[bytes]:
        return subprocess.run(
            self.create_command("shell", "org.apache.hadoop.fs.FsShell", "-fs", self.url, *arguments),
            capture_output=True,
            timeout=120,
        )


def configure_viewfs(directory: Path) -> None:
    """Makes viewfs://test/ a name of directory for the processes that start from now on."""
    (directory / "conf").mkdir()
    (directory / "conf/core-site.xml").write_text(
        f'<configuration><property name="fs.viewfs.mounttable.test.linkFallback" value="file://{directory}"/>'
        "</configuration>"
    )
    os.environ["HADOOP_CONF_DIR"] = str(directory / "conf")
