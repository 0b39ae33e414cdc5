"""Stock drivers and cqlsh as a tenant. Settings are the defaults, except timeouts too short for a busy machine."""

import csv
import json
import os
import subprocess
import sys
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from pathlib import Path

import pytest
from cassandra import ConsistencyLevel
from cassandra.cluster import NoHostAvailable, Session
from cassandra.query import BatchStatement, dict_factory

from support.cluster import REQUEST_TIMEOUT_SECONDS, LocalCluster, open_cluster
from support.driver_clients import CLIENT_COMMANDS, JAVA_TIMEOUTS, make_client_command
from support.tenants import Tenant, create_tenant
from support.waiting import wait_until

ROW_COUNT = 120


@pytest.fixture(scope="module")
def shared_cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalCluster]:
    with open_cluster(tmp_path_factory.mktemp("drivers") / "cluster") as cluster:
        cluster.start(auth=True)
        yield cluster


@pytest.fixture
def tenant(session: Session) -> Tenant:
    return create_tenant(session)


def run_cqlsh(cluster: LocalCluster, tenant: Tenant, script: str, directory: Path) -> str:
    command = [str(Path(sys.executable).with_name("cqlsh")), cluster.nodes[0].cql_host, str(cluster.cql_port)]
    command += ["-u", tenant.name, "-p", tenant.password, "-k", tenant.name, "-e", script]
    command += [f"--{name}-timeout={REQUEST_TIMEOUT_SECONDS}" for name in ("connect", "request")]
    result = subprocess.run(command, capture_output=True, text=True, cwd=directory, env={"HOME": str(directory)})
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


@pytest.mark.parametrize("language", CLIENT_COMMANDS)
def test_driver_creates_writes_and_pages(shared_cluster: LocalCluster, tenant: Tenant, language: str) -> None:
    command = make_client_command(language, shared_cluster, tenant)
    environment = {**os.environ, "JAVA_TOOL_OPTIONS": JAVA_TIMEOUTS}
    result = subprocess.run(command, capture_output=True, text=True, env=environment)
    assert result.returncode == 0, result.stderr
    rows = [f"{sequence} note {sequence} {language}" for sequence in range(ROW_COUNT)]
    assert result.stdout.splitlines() == [*rows, "weight 2.5", "columns 5"]


def test_python_driver_creates_writes_and_pages(shared_cluster: LocalCluster, tenant: Tenant) -> None:
    session = shared_cluster.connect(tenant.credentials, control_connection_timeout=REQUEST_TIMEOUT_SECONDS)
    session.set_keyspace(tenant.name)
    session.execute("CREATE TABLE events (id text, sequence int, note text, PRIMARY KEY (id, sequence))")
    insert = session.prepare("INSERT INTO events (id, sequence, note) VALUES (?, ?, ?)")
    expected = [("parcel", sequence, f"note {sequence}") for sequence in range(ROW_COUNT)]
    batch = BatchStatement()
    batch.add("INSERT INTO events (id, sequence, note) VALUES (%s, %s, %s)", expected[0])
    for row in expected[1:]:
        batch.add(insert, row)
    session.execute(batch)
    select = session.prepare("SELECT * FROM events WHERE id = ?")
    select.fetch_size = 50
    select.consistency_level = ConsistencyLevel.QUORUM
    assert session.execute(select, ("parcel",)).all() == expected


def test_cqlsh_describes_and_copies(shared_cluster: LocalCluster, tenant: Tenant, tmp_path: Path) -> None:
    rows = [[str(number), f'parcel "{number}", größer'] for number in range(500)]
    with (tmp_path / "input.csv").open("w", newline="", encoding="utf-8") as output:
        csv.writer(output, escapechar="\\", doublequote=False).writerows(rows)
    script = """CREATE TABLE items (id int PRIMARY KEY, name text);
        COPY items FROM 'input.csv' WITH NUMPROCESSES = 2;
        CONSISTENCY QUORUM; SELECT count(*) FROM items;
        COPY items TO 'output.csv' WITH NUMPROCESSES = 2;
        DESCRIBE KEYSPACES; DESCRIBE TABLES; DESCRIBE CLUSTER; DESCRIBE SCHEMA; LIST ROLES; SHOW VERSION"""
    text = run_cqlsh(shared_cluster, tenant, script, tmp_path)
    assert "500 rows imported" in text
    assert " count\n-------\n   500" in text
    assert f"CREATE TABLE {tenant.name}.items (\n    id int PRIMARY KEY,\n    name text\n)" in text
    with (tmp_path / "output.csv").open(newline="", encoding="utf-8") as exported:
        assert sorted(csv.reader(exported, escapechar="\\", doublequote=False)) == sorted(rows)


def test_prepared_wildcard_select_follows_a_new_column(shared_cluster: LocalCluster, tenant: Tenant) -> None:
    """The first client to prepare again must not hide the new column from the others."""
    text = f"SELECT * FROM {tenant.name}.items WHERE k = 1"
    writer = shared_cluster.connect_node(1, tenant.credentials)
    writer.execute(f"CREATE TABLE {tenant.name}.items (k int PRIMARY KEY, a text, z text)")
    writer.execute(f"INSERT INTO {tenant.name}.items (k, a, z) VALUES (1, 'in a', 'in z')")

    def start_python_client() -> Callable[[], object]:
        session = shared_cluster.connect(tenant.credentials, control_connection_timeout=REQUEST_TIMEOUT_SECONDS)
        session.row_factory = dict_factory
        select = session.prepare(text)
        select.consistency_level = ConsistencyLevel.QUORUM
        return lambda: session.execute(select).all()

    def start_go_client(stack: ExitStack) -> Callable[[], object]:
        command = [*make_client_command("go", shared_cluster, tenant), text]
        process = stack.enter_context(subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE))

        def read_rows() -> object:
            assert process.stdin and process.stdout
            process.stdin.write(b"\n")
            process.stdin.flush()
            return json.loads(process.stdout.readline())

        return read_rows

    with ExitStack() as stack:
        clients = [start_python_client(), start_python_client(), start_go_client(stack), start_go_client(stack)]

        def check_clients(expected: dict[str, object]) -> None:
            # gocql sends each request to the next node.
            for read_rows in clients * 6:
                assert read_rows() == [expected]

        check_clients({"k": 1, "a": "in a", "z": "in z"})
        writer.execute(f"ALTER TABLE {tenant.name}.items ADD m text")
        writer.execute(f"UPDATE {tenant.name}.items SET m = 'in m' WHERE k = 1")
        expected = {"k": 1, "a": "in a", "m": "in m", "z": "in z"}
        check_clients(expected)
        shared_cluster.restart_nodes(0)

        def wait_for_rows(read_rows: Callable[[], object]) -> object:
            # Until a driver has reconnected it may report an error, which the Go client prints as a string.
            return wait_until(
                lambda: rows if isinstance(rows := read_rows(), list) else None,
                "the client has reconnected",
                ignored_errors=(NoHostAvailable,),
            )

        for read_rows in clients * 6:
            assert wait_for_rows(read_rows) == [expected]
