"""P6 for every pair of statements: the second one comes from a client whose clock has just stepped back."""

import itertools
import struct
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from cassandra import ConsistencyLevel
from cassandra.cluster import Session
from cassandra.query import SimpleStatement

from support.cluster import REPLICATION, LocalCluster
from support.native_client import CONSISTENCY_ONE, NativeClient, Opcode, encode_long_string
from support.row_writer import REQUEST_ERRORS
from support.waiting import wait_until

STEP_SECONDS = 5.5
WITH_DEFAULT_TIMESTAMP = b"\x20"
ROW = "WHERE p = $p AND r = 1"
INITIAL_STATEMENT = "INSERT INTO pairs.cells (p, r, v, owner, s, l) VALUES ($p, 1, 0, 0, {0}, [0, 1])"
STATEMENTS = [
    "INSERT INTO pairs.cells (p, r) VALUES ($p, 1)",
    f"UPDATE pairs.cells SET v = 1 {ROW}",
    f"UPDATE pairs.cells USING TTL {1000 + int(STEP_SECONDS)} SET v = 1 {ROW}",
    f"UPDATE pairs.cells USING TTL 1000 SET v = 1 {ROW}",
    f"UPDATE pairs.cells SET v = 2 {ROW} IF v != 7",
    f"UPDATE pairs.cells SET s = s + {{1}}, l = l + [2] {ROW}",
    f"UPDATE pairs.cells SET s = s - {{1}} {ROW}",
    f"UPDATE pairs.cells SET s = {{1, 2}} {ROW}",
    f"UPDATE pairs.cells SET l = l + [3] {ROW}",
    f"UPDATE pairs.cells SET l = l - [2] {ROW}",
    "UPDATE pairs.cells SET owner = 1 WHERE p = $p",
    f"DELETE v, s, l FROM pairs.cells {ROW}",
    f"DELETE FROM pairs.cells {ROW}",
    "DELETE FROM pairs.cells WHERE p = $p AND r > 0",
    "DELETE FROM pairs.cells WHERE p = $p",
    f"BEGIN BATCH UPDATE pairs.cells SET v = 3 {ROW}; DELETE FROM pairs.cells WHERE p = -$p; APPLY BATCH",
]


def try_write(client: NativeClient, statement: str, partition: int, clock_error_seconds: float = 0) -> bool:
    timestamp = struct.pack(">q", int((time.time() + clock_error_seconds) * 1e6))
    text = encode_long_string(statement.replace("$p", str(partition)))
    response = client.send_request(Opcode.QUERY, text + CONSISTENCY_ONE + WITH_DEFAULT_TIMESTAMP + timestamp)
    return response.opcode == Opcode.RESULT


def read_partition(session: Session, partition: int, columns: str) -> list[tuple[Any, ...]]:
    text = f"SELECT {columns} FROM pairs.cells WHERE p = {partition}"
    statement = SimpleStatement(text, consistency_level=ConsistencyLevel.QUORUM)
    [rows] = wait_until(lambda: [list(session.execute(statement))], "a read succeeds", ignored_errors=REQUEST_ERRORS)
    return [tuple(row) for row in rows]


def test_acknowledged_write_of_stepped_clock_has_its_usual_effect(cluster: LocalCluster) -> None:
    session = cluster.connect_node(0)
    session.execute(f"CREATE KEYSPACE pairs WITH replication = {REPLICATION}")
    session.execute(
        "CREATE TABLE pairs.cells (p int, r int, v int, owner int STATIC, s set<int>, l list<int>, PRIMARY KEY (p, r))"
    )
    time.sleep(STEP_SECONDS + 1)
    acknowledged_pairs, violations = [], []

    def check_pair(index: int, pair: tuple[str, str]) -> None:
        (first, second), partition, reference_partition = pair, 2 * index + 1, 2 * index + 2
        with NativeClient(cluster.nodes[index % 3]) as client:
            client.start_session()
            writes = [(text, reference_partition) for text in (INITIAL_STATEMENT, first, second)]
            writes += [(INITIAL_STATEMENT, partition), (first, partition)]
            if not all(try_write(client, *write) for write in writes):
                return
            if not try_write(client, second, partition, -STEP_SECONDS):
                return
        acknowledged_pairs.append(pair)
        if "TTL 1000" in second and (ttls := read_partition(session, partition, "ttl(v)")) > [(1001,)]:
            violations.append(f"{pair}: ttl(v) is {ttls}")
        expected, actual = (
            read_partition(session, key, "r, v, owner, s, l") for key in (reference_partition, partition)
        )
        if actual != expected:
            violations.append(f"{pair}: expected {expected}, got {actual}")

    with ThreadPoolExecutor(16) as executor:
        list(executor.map(check_pair, itertools.count(), itertools.product(STATEMENTS, repeat=2)))
    assert not violations, "\n".join(violations)
    assert len(acknowledged_pairs) > len(STATEMENTS)
