"""A repeated write gives each call of uuid() and now() its own value (CQL.1, P3.4): K188, K1600."""

import time
from concurrent.futures import ThreadPoolExecutor

from cassandra import ConsistencyLevel
from cassandra.cluster import NoHostAvailable, ResponseFuture
from cassandra.query import SimpleStatement

from support.cluster import LocalCluster
from support.large_rows import TRANSIENT_ERRORS, create_keyspace, execute_with_retries
from support.promises import check_promise

BATCH = """
    BEGIN BATCH
        INSERT INTO large.outbox (id) VALUES (uuid());
        INSERT INTO large.events (number, at) VALUES (?, now());
    APPLY BATCH"""


def is_acknowledged(future: ResponseFuture) -> bool:
    try:
        future.result()
    except (*TRANSIENT_ERRORS, NoHostAvailable):
        return False
    return True


def test_now_returns_a_timeuuid_while_another_table_of_the_batch_is_truncated(new_cluster: LocalCluster) -> None:
    new_cluster.start(wan="reference")
    sessions = [new_cluster.connect_node(node.index, schema_metadata_enabled=False) for node in new_cluster.nodes]
    create_keyspace(
        sessions[0],
        "CREATE TABLE large.outbox (id uuid PRIMARY KEY)",
        "CREATE TABLE large.events (number int PRIMARY KEY, at timeuuid)",
    )
    statements = [session.prepare(BATCH) for session in sessions]

    def truncate_outbox() -> None:
        for _ in range(6):
            time.sleep(0.7)
            execute_with_retries(sessions[0], "TRUNCATE large.outbox")

    futures: list[ResponseFuture] = []
    with ThreadPoolExecutor() as executor:
        truncations = executor.submit(truncate_outbox)
        while not truncations.done():
            index = len(futures) % len(sessions)
            futures.append(sessions[index].execute_async(statements[index], [len(futures)]))
            time.sleep(0.005)
        truncations.result()
    acknowledged_numbers = {number for number, future in enumerate(futures) if is_acknowledged(future)}
    assert acknowledged_numbers

    select = sessions[0].prepare("SELECT number, at FROM large.events")
    select.consistency_level, select.fetch_size = ConsistencyLevel.QUORUM, None
    values = {row.number: row.at for row in execute_with_retries(sessions[0], select)}
    check_promise(acknowledged_numbers - set(values), set(), "lost writes")
    check_promise([value for value in values.values() if value.version != 1], [], "timeuuids of another version")


def test_calls_with_equal_bytes_and_timestamps_get_distinct_values(new_cluster: LocalCluster) -> None:
    """K1600. Two clients whose clocks agree send these frames, and so does one client that repeats an attempt."""
    new_cluster.start()
    sessions = [new_cluster.connect_node(index, schema_metadata_enabled=False) for index in (0, 0, 1)]
    create_keyspace(sessions[0], "CREATE TABLE large.events (k int, at timeuuid, id uuid, PRIMARY KEY (k, at, id))")
    timestamp_micros = time.time_ns() // 1000
    for session in sessions:
        session.cluster.timestamp_generator = lambda: timestamp_micros
    insert = "INSERT INTO large.events (k, at, id) VALUES (0, now(), uuid())"
    for future in [session.execute_async(insert) for session in sessions]:
        future.result()
    select = SimpleStatement("SELECT at, id FROM large.events WHERE k = 0", consistency_level=ConsistencyLevel.QUORUM)
    rows = list(sessions[0].execute(select))
    check_promise(len({value for row in rows for value in row}), 2 * len(sessions), "the count of distinct values")
