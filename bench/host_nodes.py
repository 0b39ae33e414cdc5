"""One node of a three-node Tidemark or Cassandra cluster, whose other nodes may run on other machines."""

import argparse
import os
import ssl
import subprocess
import sys
import urllib.request
from pathlib import Path

from bench.storage_counters import Counters, parse_store_counters
from bench.systems import CASSANDRA_LOAD_OPTIONS, CASSANDRA_SYNC_MODES, CASSANDRA_TUNING, JVM_OPTIONS
from bench.write_configs import derive_secret
from support import cassandra_cluster
from support.waiting import wait_until

# The other machines may start this much later.
START_TIMEOUT_SECONDS = 600
# Cassandra shares a disk that is barely larger than its data.
CASSANDRA_DISK_CONFIG: dict[str, object] = {
    "disk_access_mode": "standard",  # Mapped pages cannot be evicted.
    "file_cache_enabled": True,
    "file_cache_size": "128MiB",
    "commitlog_total_space": "768MiB",
    "default_compaction": {
        "class_name": "UnifiedCompactionStrategy",
        "parameters": {"scaling_parameters": "T4", "target_sstable_size": "256MiB", "sstable_growth": "0"},
    },
}


class HostNode:
    """`arguments.hosts` are the IPv4 addresses of the three nodes."""

    credentials: tuple[str, str] | None = None
    command: list[str]
    load_options: dict[str, object]
    process: subprocess.Popen[bytes]

    def __init__(self, arguments: argparse.Namespace, index: int, directory: Path) -> None:
        self.arguments = arguments
        self.host: str = arguments.hosts[index]
        self.directory = directory
        self.log_path: Path = arguments.output.with_suffix(f".node{index}.log")

    def start_process(self) -> None:
        with self.log_path.open("ab") as log:
            self.process = subprocess.Popen(self.command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def kill_process(self) -> None:
        self.process.kill()
        self.process.wait()

    def found_cluster(self) -> None:
        self.wait_until_serving()

    def wait_until_serving(self) -> None:
        raise NotImplementedError

    def read_store_counters(self) -> Counters:
        return {}


class TidemarkNode(HostNode):
    def __init__(self, arguments: argparse.Namespace, index: int, directory: Path) -> None:
        super().__init__(arguments, index, directory)
        config_directory = directory / "config"
        options = {
            "output-directory": config_directory,
            "data-directory": directory / "data",
            "ca-directory": arguments.ca_directory,
            "binary": arguments.binary,
            "cql-port": arguments.cql_port,
            "set": f"memory_limit_mib={arguments.process_mib}\nloop_count={arguments.loops}",
        }
        flags = [f"--{name}={value}" for name, value in options.items()]
        subprocess.run([sys.executable, "-m", "bench.write_configs", *arguments.hosts, *flags], check=True)
        self._ca_path = config_directory / "ca.pem"
        self._tls_context = ssl.create_default_context(cafile=self._ca_path)
        self._token = derive_secret(config_directory, "token")
        self._admin_url = f"https://{self.host}:{arguments.cql_port + 2}"
        self.credentials = ("admin", derive_secret(config_directory, "password"))
        self.command = [str(arguments.binary), "serve", "--config", str(config_directory / f"{self.host}.toml")]
        self.load_options = {"tls_ca": self._ca_path, "shards": 3}

    def run_admin(self, *command: str) -> bool:
        """Returns whether the command succeeded."""
        flags = [f"--admin={self._admin_url}", f"--ca-file={self._ca_path}"]
        environment = {**os.environ, "TIDEMARK_ADMIN_TOKEN": self._token}
        return subprocess.run([self.arguments.binary, *command, *flags], env=environment).returncode == 0

    def _fetch_page(self, path: str) -> str:
        request = urllib.request.Request(self._admin_url + path, headers={"Authorization": f"Bearer {self._token}"})
        with urllib.request.urlopen(request, timeout=60, context=self._tls_context) as response:
            return response.read().decode()

    def found_cluster(self) -> None:
        wait_until(lambda: self.run_admin("init"), "all nodes run", START_TIMEOUT_SECONDS)
        self.wait_until_serving()

    def wait_until_serving(self) -> None:
        wait_until(lambda: self._fetch_page("/ready"), "the node is ready", START_TIMEOUT_SECONDS, (OSError,))

    def read_store_counters(self) -> Counters:
        return parse_store_counters(self._fetch_page("/metrics"))


class CassandraNode(HostNode):
    """Its data covers all tokens, since its compactions divide the node's whole token range."""

    def __init__(self, arguments: argparse.Namespace, index: int, directory: Path) -> None:
        super().__init__(arguments, index, directory)
        config = {**CASSANDRA_TUNING, **CASSANDRA_SYNC_MODES[arguments.system], **CASSANDRA_DISK_CONFIG}
        cassandra_cluster.write_node_files(directory, arguments.hosts, index, arguments.cql_port, config)
        is_installed = cassandra_cluster.LIBRARY_DIRECTORY.exists()
        java = cassandra_cluster.find_java() if is_installed else cassandra_cluster.install_cassandra()
        heap_options = [f"-Xms{arguments.process_mib}m", f"-Xmx{arguments.process_mib}m"]
        self.command = cassandra_cluster.build_command(java, directory, [*JVM_OPTIONS, *heap_options])
        self.load_options = CASSANDRA_LOAD_OPTIONS

    def wait_until_serving(self) -> None:
        cassandra_cluster.wait_for_node(self.process, self.log_path, (self.host, self.arguments.cql_port), 2)
        cassandra_cluster.wait_for_peer_rows(self.arguments.hosts, self.arguments.cql_port)
