"""Members with DNS names, which each process resolves through a hosts file in its own mount namespace."""

import json
import os
import ssl
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest
from cassandra import ConsistencyLevel, DriverException
from cassandra.cluster import NoHostAvailable, Session
from cassandra.query import SimpleStatement

from support.cluster import BINARY, REPLICATION, make_driver, make_single_node_options
from support.ports import reserve_ports
from support.tls_cluster import ADMIN_TOKEN, HOSTS, PASSWORD, create_certificates, format_config
from support.waiting import wait_until

NAMES = {node_id: f"node-{node_id}.tidemark.test" for node_id in (1, 2, 3)}
MOUNT_SCRIPT = 'mount --bind hosts /etc/hosts && mount --bind nsswitch.conf /etc/nsswitch.conf && exec "$0" "$@"'
LAUNCHER = ["unshare", "--map-root-user", "--mount", "sh", "-c", MOUNT_SCRIPT, str(BINARY.resolve())]


class NamedCluster:
    def __init__(self, directory: Path, cql_port: int) -> None:
        self.directory = directory
        self.cql_port = cql_port
        self.hosts: dict[int, str] = {}
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        (directory / "nsswitch.conf").write_text("hosts: files\n")
        create_certificates(directory)
        for node_id, host in enumerate(HOSTS.values(), 1):
            config = format_config(node_id, host, cql_port, None)
            for name, member_host in zip(NAMES.values(), HOSTS.values(), strict=True):
                config = config.replace(f'"{member_host}:', f'"{name}:')
            (directory / f"{node_id}.toml").write_text(config)

    def publish_hosts(self, hosts: dict[int, str]) -> None:
        self.hosts = hosts
        (self.directory / "hosts").write_text("".join(f"{host} {NAMES[node_id]}\n" for node_id, host in hosts.items()))

    def start_nodes(self, *node_ids: int) -> None:
        for node_id in node_ids:
            command = [*LAUNCHER, "serve", "--config", f"{node_id}.toml"]
            self.processes[node_id] = subprocess.Popen(command, cwd=self.directory)

    def kill_nodes(self, *node_ids: int) -> None:
        for node_id in node_ids:
            with self.processes.pop(node_id) as process:
                process.kill()

    def run_admin(self, *arguments: str, node_id: int = 1) -> subprocess.CompletedProcess[str]:
        options = ["--admin", f"https://{NAMES[node_id].upper()}:{self.cql_port + 2}", "--ca-file", "ca.pem"]
        environment = {**os.environ, "TIDEMARK_ADMIN_TOKEN": ADMIN_TOKEN}
        command = [*LAUNCHER, *arguments, *options]
        return subprocess.run(command, cwd=self.directory, env=environment, capture_output=True, text=True, check=False)

    def wait_until_serving(self) -> None:
        def are_all_serving() -> bool:
            nodes = json.loads(self.run_admin("status", "--json").stdout or "{}").get("nodes", [])
            return [node["state"] for node in nodes] == ["serving"] * 3

        wait_until(are_all_serving, "all nodes serve", 120)

    @contextmanager
    def connect_node(self, node_id: int) -> Iterator[Session]:
        context = ssl.create_default_context(cafile=self.directory / "ca.pem")
        context.check_hostname = False
        options = make_single_node_options(self.hosts[node_id], 30)
        with make_driver(self.cql_port, ("admin", PASSWORD), ssl_context=context, **options) as driver:
            yield driver.connect()


@pytest.fixture
def named_cluster(tmp_path: Path) -> Iterator[NamedCluster]:
    with reserve_ports() as cql_port:
        cluster = NamedCluster(tmp_path, cql_port)
        try:
            yield cluster
        finally:
            cluster.kill_nodes(*cluster.processes)


def execute_strongly(session: Session, query: str) -> set[object]:
    statement = SimpleStatement(query, consistency_level=ConsistencyLevel.QUORUM)
    errors = (DriverException, NoHostAvailable)
    return {row[0] for row in wait_until(lambda: [session.execute(statement)], query, ignored_errors=errors)[0]}


def test_cluster_follows_its_names_to_new_addresses(named_cluster: NamedCluster) -> None:
    cluster = named_cluster
    cluster.publish_hosts({1: "127.0.0.1", 2: "127.0.0.2", 3: "127.0.0.3"})
    cluster.start_nodes(1, 2, 3)
    assert cluster.run_admin("init").returncode == 0
    cluster.wait_until_serving()
    with cluster.connect_node(1) as session:
        session.execute(f"CREATE KEYSPACE shop WITH replication = {REPLICATION}")
        session.execute("CREATE TABLE shop.orders (k int PRIMARY KEY)")
        for key in range(50):
            execute_strongly(session, f"INSERT INTO shop.orders (k) VALUES ({key})")

    # Two nodes get addresses that others had, and the third has no name while they start.
    cluster.kill_nodes(1, 2, 3)
    cluster.publish_hosts({1: "127.0.0.2", 2: "127.0.0.3"})
    cluster.start_nodes(1, 2)
    wait_until(lambda: cluster.run_admin("status", "--json").stdout, "node 1 answers")
    assert f"cannot resolve {NAMES[3]}" in cluster.run_admin("status", node_id=3).stderr
    cluster.publish_hosts({**cluster.hosts, 3: "127.0.0.4"})
    cluster.start_nodes(3)
    cluster.wait_until_serving()

    with cluster.connect_node(1) as session:
        assert execute_strongly(session, "SELECT k FROM shop.orders") == set(range(50))
        cluster.kill_nodes(3)
        cluster.publish_hosts({**cluster.hosts, 3: "127.0.0.5"})
        cluster.start_nodes(3)
        cluster.wait_until_serving()
        wait_until(
            lambda: execute_strongly(session, "SELECT rpc_address FROM system.peers") == {"127.0.0.3", "127.0.0.5"},
            "drivers see the new address",
        )
        wait_until(lambda: cluster.run_admin("verify").returncode == 0, "all replicas agree")
        cluster.kill_nodes(2)
        execute_strongly(session, "INSERT INTO shop.orders (k) VALUES (50)")
        assert execute_strongly(session, "SELECT k FROM shop.orders") == set(range(51))
