"""Runs Apache Cassandra 5 on loopback, for differential tests and benchmarks. Maven supplies its jars."""

import fcntl
import json
import os
import shutil
import socket
import subprocess
from collections.abc import Iterator, Mapping, Sequence
from contextlib import ExitStack, contextmanager
from pathlib import Path

from cassandra.cluster import EXEC_PROFILE_DEFAULT, Cluster, ExecutionProfile, NoHostAvailable
from cassandra.policies import WhiteListRoundRobinPolicy

from support.cluster import ROOT_DIRECTORY
from support.ports import reserve_ports
from support.waiting import wait_until

LIBRARY_DIRECTORY = ROOT_DIRECTORY / "build/cassandra"
REGIONS = ("east", "west", "europe")
START_TIMEOUT_SECONDS = 300

# The JDK internals that Cassandra uses, as in its jvm17-server.options.
EXPORTED_PACKAGES = (
    "java.base/jdk.internal.misc java.base/java.lang.ref java.management.rmi/com.sun.jmx.remote.internal.rmi "
    "java.management/com.sun.jmx.remote.security java.rmi/sun.rmi.registry java.rmi/sun.rmi.server java.sql/java.sql "
    "jdk.unsupported/sun.misc"
).split()
OPENED_PACKAGES = (
    "java.base/java.lang java.base/java.lang.module java.base/java.lang.reflect java.base/java.io java.base/java.nio "
    "java.base/java.util java.base/sun.nio.ch java.base/jdk.internal.loader java.base/jdk.internal.ref "
    "java.base/jdk.internal.reflect java.base/jdk.internal.math java.base/jdk.internal.module "
    "java.base/jdk.internal.util.jar jdk.management/com.sun.management.internal"
).split()

LOGBACK_CONFIG = """<configuration>
  <appender name="stdout" class="ch.qos.logback.core.ConsoleAppender">
    <encoder><pattern>%date %level %msg%n</pattern></encoder>
  </appender>
  <root level="INFO"><appender-ref ref="stdout"/></root>
</configuration>
"""


def install_cassandra() -> Path:
    """Fills LIBRARY_DIRECTORY if necessary and returns the path of Debian's Java 17."""
    LIBRARY_DIRECTORY.parent.mkdir(exist_ok=True)
    with open(LIBRARY_DIRECTORY.with_suffix(".lock"), "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        subprocess.run([ROOT_DIRECTORY / "scripts/install_packages.sh", "openjdk-17-jre-headless", "maven"], check=True)
        if not LIBRARY_DIRECTORY.exists():
            partial_directory = LIBRARY_DIRECTORY.with_suffix(".partial")
            options = ["--quiet", "--batch-mode", "-DincludeScope=runtime", f"-DoutputDirectory={partial_directory}"]
            pom_path = ROOT_DIRECTORY / "bench/cassandra/pom.xml"
            subprocess.run(["mvn", "--file", pom_path, *options, "dependency:copy-dependencies"], check=True)
            partial_directory.rename(LIBRARY_DIRECTORY)
    return find_java()


def find_java() -> Path:
    return next(Path("/usr/lib/jvm").glob("java-17-openjdk-*/bin/java"))


def list_loopback_hosts(host_count: int) -> list[str]:
    return [f"127.0.0.{index + 1}" for index in range(host_count)]


def write_node_files(
    directory: Path, hosts: Sequence[str], index: int, cql_port: int, config: Mapping[str, object]
) -> None:
    host, storage_port = hosts[index], cql_port + 1
    seeds = ",".join(f"{seed}:{storage_port}" for seed in hosts[: index + 1])
    settings = {
        "partitioner": "org.apache.cassandra.dht.Murmur3Partitioner",
        "endpoint_snitch": "GossipingPropertyFileSnitch",
        "seed_provider": [
            {"class_name": "org.apache.cassandra.locator.SimpleSeedProvider", "parameters": [{"seeds": seeds}]}
        ],
        "listen_address": host,
        "rpc_address": host,
        "storage_port": storage_port,
        "native_transport_port": cql_port,
        "auto_bootstrap": False,
        "auto_snapshot": False,
        "commitlog_sync": "batch",
        **config,
    }
    directory.mkdir(parents=True)
    # JSON is a subset of YAML.
    (directory / "cassandra.yaml").write_text(json.dumps(settings, indent=2))
    (directory / "cassandra-rackdc.properties").write_text(f"dc={REGIONS[index % len(REGIONS)]}\nrack=rack1\n")
    (directory / "logback.xml").write_text(LOGBACK_CONFIG)


def build_command(java: Path, directory: Path, jvm_options: Sequence[str]) -> list[str]:
    return [
        str(java),
        *jvm_options,
        f"-javaagent:{next(LIBRARY_DIRECTORY.glob('jamm-*.jar'))}",
        *(f"--add-exports={package}=ALL-UNNAMED" for package in EXPORTED_PACKAGES),
        *(f"--add-opens={package}=ALL-UNNAMED" for package in OPENED_PACKAGES),
        f"-Dcassandra.config={(directory / 'cassandra.yaml').as_uri()}",
        f"-Dcassandra.storagedir={directory / 'data'}",
        "-Dcassandra-foreground=yes",
        "-Dcassandra.skip_wait_for_gossip_to_settle=0",
        "-Dcassandra.ring_delay_ms=3000",
        "-Djdk.attach.allowAttachSelf=true",
        "-Dio.netty.tryReflectionSetAccessible=true",
        "-Djava.net.preferIPv4Stack=true",
        f"--class-path={directory}:{LIBRARY_DIRECTORY}/*",
        "org.apache.cassandra.service.CassandraDaemon",
    ]


def wait_for_node(process: subprocess.Popen[bytes], log_path: Path, address: tuple[str, int], peer_count: int) -> None:
    def is_serving() -> bool:
        log = log_path.read_text(errors="replace")
        if process.poll() is not None:
            raise RuntimeError(f"Cassandra exited with {process.returncode}:\n{log[-4000:]}")
        socket.create_connection(address).close()
        return len({line.split()[-4] for line in log.splitlines() if line.endswith(" is now UP")}) >= peer_count

    wait_until(is_serving, f"Cassandra serves; see {log_path}", START_TIMEOUT_SECONDS, (ConnectionError,))


def wait_for_peer_rows(hosts: list[str], cql_port: int) -> None:
    """Gossip fills system.peers, which clients read from the first node, a moment after a peer is up."""
    profile = ExecutionProfile(load_balancing_policy=WhiteListRoundRobinPolicy(hosts[:1]), request_timeout=60)

    def count_complete_rows() -> int:
        with Cluster(hosts[:1], port=cql_port, execution_profiles={EXEC_PROFILE_DEFAULT: profile}) as driver:
            return sum(all(row) for row in driver.connect().execute("SELECT rpc_address, tokens FROM system.peers"))

    if len(hosts) > 1:
        wait_until(lambda: count_complete_rows() == len(hosts) - 1, "system.peers is complete", 120, (NoHostAvailable,))


class CassandraCluster:
    def __init__(self, directory: Path, cql_port: int, commands: Sequence[list[str]]) -> None:
        self.hosts = list_loopback_hosts(len(commands))
        self.cql_port = cql_port
        self._directory = directory
        self._commands = commands
        self._processes: dict[int, subprocess.Popen[bytes]] = {}

    @property
    def pids(self) -> list[int]:
        return [process.pid for process in self._processes.values()]

    def start_node(self, index: int) -> None:
        directory = self._directory / f"node{index}"
        with open(directory / "output.log", "wb") as log:
            self._processes[index] = subprocess.Popen(
                self._commands[index], cwd=directory, stdin=subprocess.DEVNULL, stdout=log, stderr=log
            )

    def wait_until_serving(self) -> None:
        for index, process in self._processes.items():
            address = (self.hosts[index], self.cql_port)
            wait_for_node(process, self._directory / f"node{index}/output.log", address, len(self.hosts) - 1)
        wait_for_peer_rows(self.hosts, self.cql_port)

    def kill_nodes(self) -> None:
        for process in self._processes.values():
            process.kill()
            process.wait()


@contextmanager
def open_cassandra(
    directory: Path,
    node_count: int = 1,
    config: Mapping[str, object] | None = None,
    jvm_options: Sequence[str] = ("-Xmx1g", "-XX:ActiveProcessorCount=2"),
    cpu_sets: Sequence[set[int]] = (),
    cql_port: int | None = None,
    environments: Sequence[Mapping[str, str]] = (),
) -> Iterator[CassandraCluster]:
    """Yields a running cluster, one datacenter per region, then kills it and deletes `directory`.

    `config` adds to cassandra.yaml. `cpu_sets` and `environments` are empty or have an element for each node.
    """
    java, directory = install_cassandra(), directory.resolve()
    with ExitStack() as stack:
        cql_port = cql_port or stack.enter_context(reserve_ports())
        stack.callback(shutil.rmtree, directory, ignore_errors=True)
        commands = []
        for index in range(node_count):
            node_directory = directory / f"node{index}"
            write_node_files(node_directory, list_loopback_hosts(node_count), index, cql_port, config or {})
            cpu_list = ",".join(map(str, cpu_sets[index] if cpu_sets else os.sched_getaffinity(0)))
            variables = [f"{name}={value}" for name, value in (environments[index] if environments else {}).items()]
            commands.append(
                [
                    "taskset",
                    "--cpu-list",
                    cpu_list,
                    "env",
                    *variables,
                    *build_command(java, node_directory, jvm_options),
                ]
            )
        cluster = CassandraCluster(directory, cql_port, commands)
        stack.callback(cluster.kill_nodes)
        for index in range(node_count):
            cluster.start_node(index)
        cluster.wait_until_serving()
        yield cluster
