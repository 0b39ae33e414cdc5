"""A keyspace on two clusters, dual writes to it, and `tidemark import`."""

import json
import random
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from cassandra import ConsistencyLevel
from cassandra.cluster import Session
from cassandra.concurrent import execute_concurrent

from support.cluster import LocalCluster, make_single_node_options, open_cluster
from support.rows import read_rows

PARTITION_COUNT = 200
ROWS_PER_PARTITION = 5
WRITER_COUNT = 4

SCHEMA = [
    "CREATE KEYSPACE shop WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 1}",
    "CREATE TYPE shop.address (street text, zip int)",
    """CREATE TABLE shop.orders (k int, c int, s text static, v text, a address, tags set<text>, m map<int, text>,
       l list<int>, PRIMARY KEY (k, c)) WITH CLUSTERING ORDER BY (c DESC)""",
    """CREATE TABLE shop."Types" (k text, j uuid, c decimal, d timestamp, "Value" blob, f frozen<list<address>>,
       t tuple<int, text>, prices set<decimal>, n varint, p duration, PRIMARY KEY ((k, j), c, d))""",
    "CREATE TABLE shop.sessions (k int PRIMARY KEY, v text, w text, m map<int, int>)",
]

INITIAL_WRITES = [
    *(
        f"""INSERT INTO shop.orders (k, c, s, v, a, tags, m, l)
            VALUES ({key}, {index}, 's', '', {{street: 'a, b', zip: 7}}, {{'x', 'y'}}, {{1: 'a', 2: 'b'}}, [3, 1, 2])"""
        for key in range(PARTITION_COUNT)
        for index in range(ROWS_PER_PARTITION)
    ),
    "INSERT INTO shop.orders (k, s) VALUES (-1, 'only a static cell')",
    "INSERT INTO shop.orders (k, c) VALUES (-2, 0)",
    """INSERT INTO shop."Types" (k, j, c, d, "Value", f, t, prices, n, p)
       VALUES ('', uuid(), 1.50, 7, 0x, [{zip: 1}], (1, null), {1.0, 2.00}, -123456789012345678901234567890, 1mo2d)""",
    "INSERT INTO shop.sessions (k, v, m) VALUES (1, 'v', {1: 1}) USING TTL 100000",
    "UPDATE shop.sessions SET w = 'w', m[2] = 2 WHERE k = 1",
]

# All idempotent.
DUAL_WRITES = [
    "UPDATE shop.orders SET v = '{n}', a.zip = {n} WHERE k = {k} AND c = {c}",
    "UPDATE shop.orders SET tags = tags - {{'x'}}, m[{n}] = 'new' WHERE k = {k} AND c = {c}",
    "UPDATE shop.orders SET tags = {{'{n}'}}, l = [{n}] WHERE k = {k} AND c = {c}",
    "UPDATE shop.orders SET s = '{n}' WHERE k = {k}",
    "DELETE v, m[1] FROM shop.orders WHERE k = {k} AND c = {c}",
    "DELETE FROM shop.orders WHERE k = {k} AND c = {c}",
    "DELETE FROM shop.orders WHERE k = {k} AND c > {c}",
    "DELETE FROM shop.orders WHERE k = {k}",
]


def create_schema(session: Session) -> None:
    for statement in SCHEMA:
        session.execute(statement, timeout=60)


def load_source(session: Session) -> None:
    create_schema(session)
    execute_concurrent(session, [(statement, None) for statement in INITIAL_WRITES], concurrency=20)


@dataclass
class Migration:
    cluster: LocalCluster
    target: Session
    source: Session
    source_arguments: list[str]

    def make_arguments(self, step: str, *arguments: str) -> list[str]:
        return ["import", step, "--keyspace=shop", *self.source_arguments, *arguments]

    def run_step(self, step: str, *arguments: str) -> Any:
        return json.loads(self.cluster.run_admin(*self.make_arguments(step, "--json", *arguments)).stdout)

    def run_failing_step(self, step: str, *arguments: str) -> str:
        result = self.cluster.run_admin(*self.make_arguments(step, *arguments), check=False)
        assert result.returncode == 1, result
        return result.stderr

    def write_to_both(self, statement: str) -> None:
        self.source.execute(statement)
        self.target.execute(statement)

    def check_equal_rows(self) -> None:
        for table in ("orders", '"Types"', "sessions"):
            select = f"SELECT JSON * FROM shop.{table}"
            actual, expected = read_rows(self.target, select), read_rows(self.source, select)
            assert actual == expected, f"extra: {set(actual) - set(expected)}, missing: {set(expected) - set(actual)}"

    def check_ttls(self) -> None:
        # As JSON, since the driver cannot decode a list with a null element.
        row = self.target.execute("SELECT JSON ttl(v), ttl(w), ttl(m) FROM shop.sessions").one()
        ttl, no_ttl, (element_ttl, no_element_ttl) = json.loads(row[0]).values()
        assert 99_000 < ttl <= 100_000
        assert 99_000 < element_ttl <= 100_000
        assert (no_ttl, no_element_ttl) == (None, None)

    @contextmanager
    def run_dual_writes(self) -> Iterator[None]:
        """Each writer has its own partitions, so both sides see the writes of a row in one order."""
        is_stopped = threading.Event()

        def run_writer(writer_index: int) -> None:
            generator = random.Random(writer_index)
            while not is_stopped.wait(0.05):
                key = generator.randrange(writer_index, PARTITION_COUNT, WRITER_COUNT)
                values = {"k": key, "c": generator.randrange(ROWS_PER_PARTITION + 1), "n": generator.randrange(1000)}
                self.write_to_both(generator.choice(DUAL_WRITES).format(**values))

        with ThreadPoolExecutor(WRITER_COUNT) as executor:
            writers = [executor.submit(run_writer, index) for index in range(WRITER_COUNT)]
            try:
                yield
            finally:
                is_stopped.set()
            for writer in writers:
                writer.result()


def create_migration(cluster: LocalCluster, source: LocalCluster, table_definition: str) -> Migration:
    """Creates the keyspace `shop` with one table in two running Tidemark clusters."""
    address = [f"--source={source.nodes[0].cql_host}", f"--source-port={source.cql_port}"]
    sessions = []
    for side in (cluster, source):
        options = make_single_node_options(side.nodes[0].cql_host, 60, consistency_level=ConsistencyLevel.QUORUM)
        sessions.append(side.connect(**options))
    migration = Migration(cluster, sessions[0], sessions[1], address)
    migration.write_to_both(SCHEMA[0])
    migration.write_to_both(f"CREATE TABLE shop.{table_definition}")
    return migration


@contextmanager
def open_migration(cluster: LocalCluster, source_directory: Path, table_definition: str) -> Iterator[Migration]:
    """As create_migration, with a new cluster as the source."""
    with open_cluster(source_directory) as source:
        source.start(loop_count=1, memory_mib=256)
        yield create_migration(cluster, source, table_definition)
