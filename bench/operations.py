"""Times each kind of statement from region east, one at a time, against the round trips that its guarantee needs.

Schema statements are timed at the server: the driver neither refreshes its metadata nor awaits schema agreement.
"""

import argparse
import socket
import statistics
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import Any

from cassandra import ConsistencyLevel
from cassandra.cluster import Session
from cassandra.concurrent import execute_concurrent_with_args
from cassandra.query import SimpleStatement

from bench.machine import create_parser, open_data_directory, print_figures, save_report
from bench.wan import get_minimum_ms
from support.cluster import REPLICATION, LocalCluster, open_cluster
from support.stamped_client import StampedClient

IN_KEYS = ", ".join(map(str, range(100)))
COLUMNS = "(key int PRIMARY KEY, value int, items list<int>)"


@dataclass(frozen=True)
class Operation:
    name: str
    round_trip_count: int  # The minimum.
    template: str  # {n} is the number of the sample.
    consistency: int = ConsistencyLevel.LOCAL_QUORUM
    expected_row_count: int = 0


def list_operations(row_count: int) -> Iterator[Operation]:
    quorum = ConsistencyLevel.QUORUM
    read = "SELECT * FROM bench.rows WHERE key = {n}"
    yield Operation("LOCAL_QUORUM read", 0, read, expected_row_count=1)
    yield Operation("QUORUM read", 1, read, quorum, 1)
    yield Operation("SERIAL read", 2, read, ConsistencyLevel.SERIAL, 1)
    yield Operation("QUORUM IN, 100 keys", 1, f"SELECT * FROM bench.rows WHERE key IN ({IN_KEYS})", quorum, 100)
    yield Operation("QUORUM scan, empty", 1, "SELECT * FROM bench.empty", quorum)
    yield Operation(f"QUORUM scan, {row_count} rows", 1, "SELECT key FROM bench.rows", quorum, row_count)
    yield Operation("INSERT", 1, "INSERT INTO bench.rows (key, items) VALUES (-{n}, [1, 2])")
    yield Operation("List edit by index", 2, "UPDATE bench.rows SET items[0] = 3 WHERE key = -{n}")
    yield Operation("UPDATE IF", 2, "UPDATE bench.rows SET value = 1 WHERE key = {n} IF value = 0", quorum, 1)
    updates = "UPDATE bench.rows SET value = 2 WHERE key = {n}; UPDATE bench.rows SET value = 2 WHERE key = -{n}"
    yield Operation("Logged batch", 2, f"BEGIN BATCH {updates}; APPLY BATCH")
    for name, template in [
        ("CREATE KEYSPACE", "CREATE KEYSPACE tenant{n} WITH replication = {replication}"),
        ("CREATE TYPE", "CREATE TYPE tenant{n}.address (city text)"),
        ("CREATE TABLE", "CREATE TABLE tenant{n}.rows " + COLUMNS),
        ("ALTER TABLE ADD", "ALTER TABLE tenant{n}.rows ADD note text"),
        ("ALTER TABLE WITH", "ALTER TABLE tenant{n}.rows WITH default_time_to_live = 60"),
        ("ALTER TYPE ADD", "ALTER TYPE tenant{n}.address ADD zip int"),
        ("TRUNCATE", "TRUNCATE tenant{n}.rows"),
        ("DROP TABLE", "DROP TABLE tenant{n}.rows"),
        ("DROP KEYSPACE", "DROP KEYSPACE tenant{n}"),
        ("CREATE ROLE", "CREATE ROLE role{n}"),
        ("GRANT", "GRANT SELECT ON KEYSPACE bench TO role{n}"),
        ("DROP ROLE", "DROP ROLE role{n}"),
    ]:
        yield Operation(name, 2, template)


def measure_calls(name: str, minimum_ms: int, sample_count: int, call: Callable[[int], None]) -> dict[str, Any]:
    samples_ms = []
    for number in range(1, sample_count + 1):
        start_time = time.monotonic()
        call(number)
        samples_ms.append(1000 * (time.monotonic() - start_time))
    return {
        "operation": name,
        "minimum ms": minimum_ms,
        "first ms": round(samples_ms[0], 1),
        "median ms": round(statistics.median(samples_ms), 1),
        "worst ms": round(max(samples_ms), 1),
    }


def load_rows(cluster: LocalCluster, row_count: int) -> Session:
    session = cluster.connect_node(
        0,
        schema_metadata_enabled=False,
        max_schema_agreement_wait=0,
        sockopts=[(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)],
    )
    session.execute(f"CREATE KEYSPACE bench WITH replication = {REPLICATION}")
    for table in ("rows", "empty"):
        session.execute(f"CREATE TABLE bench.{table} {COLUMNS}")
    insert = session.prepare("INSERT INTO bench.rows (key, value) VALUES (?, 0)")
    execute_concurrent_with_args(session, insert, [(key,) for key in range(row_count)], concurrency=500)
    return session


def measure_operations(cluster: LocalCluster, arguments: argparse.Namespace) -> Iterator[dict[str, Any]]:
    session = load_rows(cluster, arguments.rows)
    time.sleep(arguments.warmup)
    round_trip_ms = 0 if arguments.wan == "none" else get_minimum_ms("east")
    for operation in list_operations(arguments.rows):

        def run_operation(number: int, operation: Operation = operation) -> None:
            text = operation.template.format(n=number, replication=REPLICATION)
            rows = list(session.execute(SimpleStatement(text, consistency_level=operation.consistency)))
            assert len(rows) == operation.expected_row_count, f"{text} returned {len(rows)} rows"
            assert all(getattr(row, "applied", True) for row in rows), f"{text} was not applied"

        yield measure_calls(
            operation.name, operation.round_trip_count * round_trip_ms, arguments.samples, run_operation
        )
    yield measure_calls(
        "Login",
        round_trip_ms,
        arguments.samples,
        lambda _: StampedClient(cluster.nodes[0], cluster.admin_credentials).close(),
    )


def main() -> None:
    parser = create_parser(__doc__, "operations")
    parser.add_argument("--nodes", type=int, default=3, help="cluster size")
    parser.add_argument("--wan", choices=["reference", "lossy", "none"], default="reference", help="the network")
    parser.add_argument("--rows", type=int, default=20_000, help="of the scanned table; at least 100")
    parser.add_argument("--samples", type=int, default=7, help="of each operation; at most 99")
    parser.add_argument("--warmup", type=int, default=8, help="idle seconds after the load")
    arguments = parser.parse_args()
    with open_data_directory(arguments.directory) as directory, open_cluster(directory) as cluster:
        cluster.start(node_count=arguments.nodes, wan=arguments.wan, auth=True, binary=arguments.binary)
        rows = list(measure_operations(cluster, arguments))
    save_report(arguments, {"operations": rows})
    print_figures(*rows)


if __name__ == "__main__":
    main()
